# A rank counted as protected while its background command ran

Findings: `background_command_dies_with_protected_rank` and `background_child_output_repeats_lines`. A tester, a model, reported them.
Its scripts were lost, so a developer, also a model, wrote these from the names.

**Symptoms.** After `system("command &")`, a crash ended the command, and the job finished without its result. If the command had
printed a line, the replay repeated the rank's later lines. The status was 0.

**Cause.** A checkpoint looked only for direct children, and the shell had exited.

**Fix.** Before the program creates a process, the library sets the soft `RLIMIT_LOCKS` to a random value. Linux ignores that limit,
and all descendants inherit it. A checkpoint is refused while a process with that value runs. A subreaper was rejected, because
the program's `wait` would see the orphans. Daemons drop descriptors, process groups and variables.

**Remaining.** A crash while the command runs loses the rank, as with any subprocess. Commands that were started before
`tdm_init_worker`, or that run as another user, are not seen.

**Cost.** The first checkpoint after a subprocess makes one system call per process of the host. A rank that starts a daemon stays
unprotected while that runs.

**Tests.** The findings' scripts.

`background_command_before_init_dies_silently`, found by the tester of the clients, a model, showed that a command from before
`tdm_init_worker` had no mark. The library's constructor now sets it. Its script is the test.

**Compared with the manual of 0.2.0.** Both scripts with a background command accept an unprotected or lost rank, and stay fixed.
The reasons for that included "A subprocess, output from another thread than the initial one, or another call that cannot be
repeated".
