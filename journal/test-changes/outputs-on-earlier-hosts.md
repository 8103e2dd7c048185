# Outputs that stay on an earlier host

See [the bug](../bugs/closed-local-output.md).

The row `common_inputs_and_outputs` required status 0 although two outputs of the rank existed only on the failed host. It is now two rows with its fault and its calls.
Under the old name, each step also removes its file, and the result must be exact, so a false conflict in the common directory still fails it. `kept_common_outputs` is the
old program, and must be unverified with the names of those outputs as its first cause.

**Review,** by reading, by the developer of the rollback (a model). The old row was wrong: it required status 0 with lost outputs, which is that bug. The pair is as strict. The exact row keeps the fault and
every call, and the other adds the names. A later, false cause in the job that keeps its files would go unnoticed, but the exact row makes the same uses of the common directory.

## Outputs of other processes

- `local_output_of_subprocess_is_lost` gives its three hosts three addresses instead of one. A job with one address cannot lose a disk without losing all nodes, and does not pay for the tracer. The script still fails on the earlier code.
- The row `tee_file_on_local_disk` accepts a second cause, which names the same file. The rank now reports its wrapper's output, and may do so before the node's `tee` does.
- `trial_refuses_open_output_on_own_host` has moved its program and functions to `support/open_local_logs.*`, and also waits for the other two nodes.

## Copies

With [copies](../decisions/copies-of-local-outputs.md), `kept_common_outputs` and most of `OUTPUT_ROWS` require status 0 and the file's exact bytes and mode on a remaining host, instead of status 1 and its name.
`updated_local_output`, `large_local_output`, `conflicting_local_output` and `local_output_in_renamed_directory` still require the message. The wrappers of those rows write only for rank 1, and a command uses `tr` instead of `gzip`, so that the bytes are known.

**Review.** A model that did not write these changes has read them, and found them as strict, with two remarks. `check_common_outputs` merges all hosts into one dict, so a correct copy can hide a wrong duplicate.
The input in `host_setup` has changed from `seq 9` to `seq 3`.
