# A replay passed events that its log cannot repeat

Findings: `k02_thread_reads_replaced_file`, `mapped_file_rewritten_before_replay`, `timed_wait_in_replay`, `mkstemp_since_checkpoint`,
`arc4random_with_glibc_2_41`, `shutil_copy2_before_restart`, `dlopen_address_in_replay` and `processor_count_in_replay`, by the testers of
known issues, contracts, clients, restart and leads (models).

- **Symptom.** After one crash the job printed a wrong sum with status 0, or ended with a divergence.
- **Cause.** Only `--replication replay` looked for nondeterminism. The default mode allowed every unlisted call, did not log the dynamic
  loader, the vDSO or queries of limits, and ignored mappings, signal handlers, deadlines and the inputs of other threads.
- **Fix.** Every mode logs those calls, and notes the rest as events. The commit after an event takes a commit checkpoint, so no
  replay passes it on its way to a commit. Only the traps of `RDTSC` and of inline system calls remain special to replication by replay.
- **After the last commit** a replay repeats the event, up to the last output. That is a valid execution if the outputs are equal, unless the
  event reads what such an output has changed. So the log gets the inode, size and change time of each such file before the output, and a
  replay fails if they differ. The output first waits 20 ms if the file is new. If it is new and its timestamps are whole seconds, or the input is an unknown call, the output ends the protection until the commit.
  Deferring the standard streams until the commit was not needed for that, and would have delayed progress lines. A timeout
  that the program adds to a replayed clock reading keeps its length.
- **Failed attempt.** The first version ended the protection at every file output after such an input. The tester of the restart fixes (a model)
  showed that this lost ranks with a constant input and a log file: `mapped_input_and_log_file` and `reader_thread_and_log_file`.
- **Two signals need no checkpoint.** A replay repeats `raise()`. A checkpoint after `SIGTERM` would keep the flag at which the program exits.
- **Cost.** A commit checkpoint for each interval with an event, and a system call for each clock reading.
- **Test.** The findings' scripts, and `restart_jobs.event`.

**Compared with the manual of 0.2.0.** "These leave the rank unprotected until its next checkpoint" introduced a closed list,
without `poll`. The end of the protection at an output is a regression, which is [partly fixed](unlogged-inputs-lose-ordinary-ranks.md).
