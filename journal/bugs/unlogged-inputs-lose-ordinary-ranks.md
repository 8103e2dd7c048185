# The check of unlogged inputs lost ordinary ranks

Findings: `thread_examines_changed_directory`, `mapped_host_input_loses_printing_rank`, `mapped_output_file_loses_rank` and
`output_after_poll_or_thread_import`, by the tester of the clients (a model). They were regressions of [that check](replay-passes-unlogged-event.md).

- **Symptom.** One crash ended a job that b9f3803 had continued, because a file "has changed" or a call was unknown.
- **Cause.** An equal inode, size and change time were the only accepted proof that a replay reads the same input.
- **Fix.** The log gets a listed directory's entries before each output at which they have changed, and a replay's threads read those. Ignoring
  the change instead would show a thread the rank's later outputs. Other uses of a directory compare only its identity. A checkpoint's copy of
  a mapping, or equal contents, stand in for another host's file, unless an output of the rank has changed it or a command has run. A file that
  the rank changes after unmapping it is logged like a removed one. `sync`, `syncfs`, and `poll` and `select` without descriptors are no
  inputs. An interval may have 8,192 paths instead of 256.
- **Cost.** Not measured: each output reads a listed directory again if that has changed in the last 3 s, the first one hashes a host's own inputs, and
  each such change logs up to 16 MiB. A replay's thread can see a directory's later times, mode and link count.
- **Later.** `append_to_mapped_file_loses_rank` needed [a checkpoint before the output](output-after-event.md).
- **Test.** The findings' scripts.
