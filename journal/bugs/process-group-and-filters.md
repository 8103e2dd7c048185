# A restart reset the process group and dropped seccomp filters

**Finding.** From reading, after [the fix for priorities and limits](process-attributes.md), by a model.

**Symptom.** A restarted rank was in its node's process group and session, had the default personality and NUMA policy and no
locked memory, and could make the calls that its own seccomp filter had forbidden.

**Cause.** The checkpoint omitted these attributes.

**Fix.** A rank that led a group or session leads one again, under its first identifier. The image has each thread's personality and
NUMA policy, and the ranges with `mlock` or `MADV_WIPEONFORK`. Reading a filter back needs `CAP_SYS_ADMIN`, so the library copies
each one at its installation: in the trap, or before `tdm_init_worker` in wrappers of `prctl` and `syscall`. A restore installs them in their
order, for the threads that had them. Before Linux 5.9, a filter from before `tdm_init_worker` is not noticed if the process has inherited another.

**Cost.** Two system calls per thread and checkpoint, a read of `/proc/self/status`, and of `smaps` at the first checkpoint and while such ranges can exist. The filter tests each `madvise`. A filter
with a listener, from another thread, or on only some of the other threads ends the protection. The rest of a restore runs under the filters.

**Still open.** `MCL_FUTURE`, `mbind` and the other flags of `madvise`. The first would also lock and populate the buffers of the replay. The
others are visible only in `smaps` or by one call per mapping, at every commit checkpoint.

**Tests.** `process_group_after_restart` and `memory_advice_after_restart`.

**Compared with the manual of 0.2.0.** "When a machine or a worker process fails, its ranks continue", and a program's own filter
was no reason for an unprotected rank. At first every filter ended the protection. The reviewer of changed tests (a model) showed that
regression in `own_seccomp_filter_loses_rank`.

The open finding `restart_resets_memory_attributes` shows a remaining case. The auditor of the known issues, a model, wrote it.

`thread_seccomp_filter_unprotects_rank`, by the auditor of the known issues (a model), showed that a second thread's filter ended the protection for
good. It now does so only while a thread has more filters than the initial one, or if that one has installed any after `tdm_init_worker`.
