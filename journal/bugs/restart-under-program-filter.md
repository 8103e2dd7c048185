# A restart runs under the program's seccomp filter

Finding: `restrictive_seccomp_filter_loses_rank`, which is open, by the tester of the fix that
[restores filters](process-group-and-filters.md) (a model).

- **Symptom.** A program denied itself `clone` or `memfd_create` after `tdm_init_worker`. It counted as protected, but one crash ended
  the job. Before that fix, the crash ended it too, after a warning.
- **Cause.** The restore installs the filters before the replay. The library creates its threads and a memory file later.
- **Why it is open.** No fix was tried. The replay must start no thread, so that allocations keep their addresses. Installing the
  filters after it would have to reach exactly those threads of the program that had them.
  A call that the filter had denied could also succeed in that replay, and change private memory unnoticed.
