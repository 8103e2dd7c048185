# A replay skipped a command that a shutdown had interrupted

Finding: `shutdown_interrupts_command`, by the tester of the fixes of `system` (a model). It is a regression of bug-system-call-unprotects-rank.md.

- **Symptom.** All processes of a machine got `SIGTERM` during a command, and the job succeeded with half of the command's output.
  If only the worker got the signal, its handler waited for the end of the command.
- **Cause.** Any status counted as the command's result, also one that the failure had caused. The command ran inside a `RecordingScope`,
  which defers `SIGTERM`.
- **Fix.** A command that a signal has ended, or during which the worker got `SIGTERM`, ends the protection. The signal is not deferred meanwhile.
- **Cost.** So does a command that exits with a status above 128.
- **Test.** The finding's script.

**Compared with the manual of 0.2.0.** The script passes with a lost rank, and stays fixed: "Automatic restart needs x86-64 and a
deterministic program without sockets or running subprocesses". `printing_subprocess_loses_rank` lists that loss anyway.
