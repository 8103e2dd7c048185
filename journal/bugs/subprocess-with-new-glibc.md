# Subprocesses died before they started on glibc 2.39 and later

Finding: `subprocess_with_glibc_2_39`, by the tester of the contracts (a model).

- **Symptom.** Each child of `system`, `popen` and `posix_spawn` died of `SIGSYS`. A program that ignored the status ended with 0.
- **Cause.** The newer `posix_spawn` passes `CLONE_CLEAR_SIGHAND` to `clone3`. The child kept the call filter, but lost its handler.
- **Fix.** The trap refuses that flag with `EINVAL`, as Linux before 5.5 does. glibc then uses `clone`, and resets the handlers
  with `rt_sigaction`, which the trap already treats.
- **Cost.** `POSIX_SPAWN_SETCGROUP` has no such alternative, and fails with `EINVAL` under `--restart auto`.
- **Tests.** The finding's script, and `CallLogTest.AChildKeepsTheTrapHandlerUntilItExecutesAProgram`.
