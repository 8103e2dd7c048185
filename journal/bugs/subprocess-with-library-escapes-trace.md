# A subprocess that loads the library leaves the trace

Finding: `subprocess_with_library_escapes_trace`, by the tester of files (a model). The subprocess's outputs on a host's own disk were lost with status 0.

**Cause.** The child takes itself for a rank, and detaches from its parent's tracer in order to ask the command's tracer for the wrappers' changes.

**Fix.** No subprocess leaves the trace unnoticed.

- After the parent's `tdm_init_worker`, the child cannot become the rank. It asks the tracer at its load, begins no setup, and stays traced, so its outputs move with the rank.
- During the setup, the parent may be a driver, so the child still leaves. The tracer records that, and the parent's outputs count as unknown. A driver's record has no effect, because it is no rank.

**Tests.** `subprocess_with_environment_copy_stays_traced` requires the file and status 0. The original finding gets status 1. Both failed before the change.

**Cost.** After the second case, a host's loss ends the job with 1 even if no output is lost: `setup_subprocess_with_library_makes_loss_unverified` (open). A child of the first case now pays for the trace, like any other subprocess.

**Not built.** The exact fix of the second case keeps the child traced until its own `tdm_init_worker`, where the parent's tracer would pass on its changes and exit.
By reading, a driver's rank would then run its whole setup under the trace, which disables the setup trap and hides its subprocesses from its own tracer.
`forkpty` still has no wrapper: `output_of_forkpty_child_is_lost` (open).
