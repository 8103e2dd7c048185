# A program without a launcher killed its caller

**Found by** the tester of the clients and connectors, a model. A script ran a program alone, many times, with its output in a pipe, and was killed after 2 to 15 runs.

**Cause.** The node searched for output filters by the *program's* hard `RLIMIT_LOCKS` instead of its command's mark. A program that runs alone has no mark,
so every process of the machine matched, and `finish_filters` killed the other writers of the filters' pipes.

**Fix.** `CommandMark` is the only argument of `list_marked_processes`, and only `create_command_mark` makes one. Under a finite `ulimit -x` the limit is not unique,
so a process must then also have the mark's environment entry, which now has its own random number.

A review of every other `kill`, `ptrace` and recursive removal found two more:

- A restored rank that signalled a process other than its child was marked as unverified, but the signal still went to whichever process had that identifier. It is no longer sent.
- The prefix `tidemark-etcd.HOST.` also matched the directories of a host `HOST.x` in a shared `TMPDIR`. It now ends with `+`, which no host name contains.

The marks and scratch directories of resumed jobs have their own entries. The other signals go to unreaped children, their descendants or the process's own group.

**Not fixed.** A subprocess of a restored rank can still signal the rank's original process ID, as with `system("kill -USR1 PID")` (from reading).

**Tests.** `standalone_program_kills_its_caller`, `CommandMark.*` in `tests/node`, and `restored_rank_signals_stranger`.

**Cost.** None.

**A regression.** Only children were exempt at first, so a signal to a grandchild was dropped, and `pclose` hung. The tester of these fixes, a model, found that (`signal_to_grandchild_is_dropped`). Every marked descendant now is, and so is a group that has one (`signal_to_leaderless_group_is_dropped`).
