# A restarted rank read other input from its wrapper

Findings: `wrapper_pipes_standard_input`, `process_substitution_after_restart`, and the open `wrapper_input_pipe_loses_rank`.
The tester of the operator's tools, a model, found them.

**Symptoms.** Under `zcat numbers.gz | ./program`, `grep -v '^#' | ./program` and `read title; exec ./program`, one crash gave
another sum. With `./program <(zcat input.gz) >(gzip >result.gz)`, the input was empty and the result was discarded. The status was 0.

**Cause.** Any pipe at descriptor 0 counted as the node's, which was positioned before the wrapper ran again. The placeholder of
an inherited pipe is `/dev/null` with `O_PATH`, and `/dev/fd/N` opened it as a usable device.

**Fix.** The node's pipe starts at byte 0 for the wrapper, and is positioned when the replay starts. A live read of any other pipe
at descriptor 0, and an open of a placeholder, fail the replay. An open of `/dev/fd/N` for writing counts as a use of that pipe.

**Remaining.** Such a rank is lost. Skipping the bytes that it had read would need their number, and neither Linux nor the
call log counts the reads before `tdm_init_worker`.

**Cost.** A rank whose wrapper's pipe was still unread at the failure is lost too, although it could have continued.

**Tests.** The findings' scripts.
