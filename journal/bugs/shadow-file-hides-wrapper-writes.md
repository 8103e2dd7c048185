# The guard ignored truncations of a wrapper's own files

The tester of the wrapper fixes, a model, found these four regressions of the third fix in bug-wrapper-changes-outputs.md and of the
fix of `removed_redirection_loses_rank`. Each gave a wrong file with status 0.

| Wrapper and symptom | Cause | Fix and test |
|---|---|---|
| `: >log`, then a filter that opens the log for each line: 502 lines instead of 300 | No process had the shadow file open at the restore, so it was removed | It stays until the rank exits, and replaces the log when any command of the pipeline opens that. `truncated_filter_log_repeats_output` |
| `: >log; exec >>log 2>&1`, then a filter: 502 lines, where the job had failed before | The ignored truncation counted as a new file | The repetition is reported, with status 1. `shared_filter_log_repetition_exits_with_0` |
| It writes two lines and reads them after the program: after a second restart it read those of its previous run | The file was newer than the first program, like another rank's | A warning names the file, and the read gives status 1. `stale_wrapper_file_exits_with_0` |
| `: >status; ./solver; echo $? >>status`: after a kill of the program alone, the file had 137 and 0 | The same | The same. `kept_wrapper_epilogue_exits_with_0` |

**Remaining** (`wrapper_reads_stale_file`, `truncation_keeps_wrapper_epilogue`). The last two files are still wrong. Only the other ranks know
whether they have written a path. The shadow files stay, because without them a wrapper's `: >results` silently deletes another rank's rows.
A stale file that the wrapper does not open for reading gives only the warning: an error would fail each job whose wrapper logs its start and end.

**Cost.** A wrapper that reads another rank's intact results gets status 1 too, if they do not begin with what it wrote, or if only its program
was killed. Under a filter, an unused shadow file is visible until the rank exits. The node compares up to 256 KiB of each kept file.

**Later fix** (`wrapper_replaces_shorter_output`). Any longer shadow file, and any single line, had replaced the original, so a
wrapper's placeholder silently replaced another rank's result. At a restore the node now sets the modification time of up to 256 small files of the wrapper to
the second of the program's first start. A file that still has that time at the next restart has not been written since. It is replaced by longer contents, or
if each has one line. Other contents stay, because a rank may have written them while that wrapper ran; [a rule for equal line counts lost those](second-restart-replaces-rank-output.md).
Without that time, only an extension, a process ID of the wrapper, or one line with other digits replaces a file. So a wrapper's own file is stale more often than before if
its run failed before the restore, or if the file server's clock is ahead.

**Not built.** `F_SETSIG` on a pipe of the program could kill the wrapper before its epilogue, without a race. It would also fire at an `exec`, and skip the wrapper's
cleanup after a crash. The time of a write does not identify an epilogue, because the other ranks finish their step in the same milliseconds.

**A race** (`filter_opens_log_during_restore`). `recreated_filter_log_fails_job` failed once on a busy machine. A filter that opened its log after the guard's end, but before the node
had decided about the shadow file, appended to the old log. That open now waits. From reading, later commands of a pipeline still have the race, which gives status 1.
