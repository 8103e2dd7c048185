# An output between an event and the next commit lost the rank

Found by the testers of the core, of OpenMP regions and of signals, and by the auditor of the known issues (all models).

- **Symptom.** A rank printed a value that depended on a thread's timer, a timed wait, a signal, a thread's heap claims or a mapped file. After a
  crash before its next commit, the replay diverged and the job ended with 1. After `popen`, or a `system` that printed, it ended unverified.
- **Cause.** Only the next commit took a checkpoint, so the replay of the output passed the event.
- **Fix.** An [interval checkpoint](../decisions/interval-checkpoints.md) precedes such an output, and follows the wait for the last subprocess.
  A wait without any child no longer stops the log.
- **Tests.** `printed_thread_timer_loses_rank`, `timed_wait_for_thread_loses_rank`, `output_after_signal_outside_wait`,
  `thread_heap_claims_change_addresses`, `append_to_mapped_file_loses_rank`, `output_inside_interval_loses_rank`, `system_call_is_not_repeated`,
  and the rows `uncommitted_pipeline`, `uncommitted_printing_command` and `sigterm_after_subprocess`.
- **Still open.** `updated_host_mapping_loses_rank` now continues with the right value, but is unverified: its file is on the failed host's own
  disk. A crash while a subprocess runs stays unverified.
- **An attempt at the first, not kept.** Without the check of a restored mapping's path, the rank kept the checkpoint's contents. After a second update of the file on all hosts it read 2
  instead of 3, and nothing named that file. Mapping the new host's copy instead would assume that the other process updates both alike, which nothing shows. The script
  also had a second cause of status 1 in that run: the rank's file `request` counts as an output on its host's own disk.
