# Under `--restart phases`, a subprocess's output or a link was lost with status 0

**Found by** a model's reading. The new script showed it for `system`, for a `popen` whose command still ran, and for `symlink`.

**Cause.** That mode traced no subprocess, and its table accepted only regular files and directories.

**Fix.** The wrappers of `fork`, `system` and the like, which trace the subprocesses of a setup, stay active in that mode. Before each commit the rank adds the traced paths to its table,
also while a subprocess runs, because no checkpoint waits for its end. A trace that has ended early counts as an output. The table accepts links.

A successor runs the wrappers and the setup again, so wrappers need no trace. The finished subprocesses of a setup count neither as outputs nor as replacements: otherwise an append in the setup would hide a lost file.

**Cost.** On several hosts, subprocesses are as slow as under `--restart auto`. After the first one, each commit makes three more system calls, and an `lstat` for each path of a running subprocess. That was not timed.

**Test.** `unobserved_output_under_phases_is_lost`. Its case `setup` must stay exact.
