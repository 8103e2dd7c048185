# A restarted rank read other input from its wrapper

Findings: `wrapper_pipes_standard_input`, `process_substitution_after_restart`, and `wrapper_input_pipe_loses_rank`.
The tester of the operator's tools, a model, found them.

**Symptoms.** Under `zcat numbers.gz | ./program`, `grep -v '^#' | ./program` and `read title; exec ./program`, one crash gave
another sum. With `./program <(zcat input.gz) >(gzip >result.gz)`, the input was empty and the result was discarded. The status was 0.

**Cause.** Any pipe at descriptor 0 counted as the node's, which was positioned before the wrapper ran again. The placeholder of
an inherited pipe is `/dev/null` with `O_PATH`, and `/dev/fd/N` opened it as a usable device.

**Fix.** The node's pipe starts at byte 0 for the wrapper, and is positioned when the replay starts. A live read of any other pipe
at descriptor 0, and an open of a placeholder, fail the replay. An open of `/dev/fd/N` for writing counts as a use of that pipe.

**Second fix** (`wrapper_input_pipe_loses_rank`). The library hashes what it reads from a wrapper's pipe. The first live read after
a restart discards as many bytes of the new pipe, and fails the replay only if their hash differs, as under `shuf`. The node does not
position its own pipe then, because the wrapper may be reading it.

**Remaining.** `wrapper_input_read_before_init`: inotify shows that the pipe was read before `tdm_init_worker` or by a subprocess, but not
how far, so that rank is still lost. So is one that opens a process substitution after a restart.

**Cost.** One multiplication per byte of such input. The producer runs again up to the rank's position.

**Tests.** The findings' scripts.

**Compared with the manual of 0.2.0.** `process_substitution_after_restart` passes with a lost rank, and stays fixed. "An
inherited pipe, socket or unreachable file that the program has not used" was "A placeholder, on which calls fail with `EBADF`",
so that program could not finish. The script accepted any failure, even a timeout. It now requires status 1 and the pipe's path.
