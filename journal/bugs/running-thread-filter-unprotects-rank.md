# The seccomp filter of a running second thread leaves its rank unprotected (open)

Finding: `running_thread_filter_unprotects_rank`. It was a known issue without a test, and its auditor (a model) wrote the script.

- **Symptom.** The rank was lost: "the program has installed a seccomp filter that a restart cannot install again".
- **Cause.** A restore installs only the initial thread's filters again.
- **Fix.** None was built. The image would need [the filters](process-group-and-filters.md) of each thread, in their order. The script covers no other form of the known issue.
- **Test.** The finding's script shows the bug, and its control passes.
