# A rank continues between its image and the end of a stop

Findings: `stopped_rank_outputs_after_its_image`, by the tester of the operator's tools, and `stop_on_local_disks_is_unverified`, by the tester of
recorded histories (both models).

- **Symptom.** A thread or a timer's handler printed on, and the resumed job repeated those lines with status 0. A write inside the split barrier
  left undo records on several hosts, so a clean stop resumed unverified.
- **Cause.** A stop delayed only the departure from the barrier.
- **Fix.** The rank stays at its [cut](../decisions/snapshot-cut.md) until the barrier's grant, which a successful stop never sends.
- **A wrong first version** made the cut before a file's change only if `is_recorded_thread` held. That flag is false while a call is being
  recorded, and the second finding still failed.
- **A second cause** showed in 1 of 6 runs under load. A thread's write between the arrival and the cut marked the journal as incomplete for that
  barrier, although the checkpoint at the cut has the write. Such a mark now names the previous barrier.
- **Tests.** The findings. `tests/resume/cut_test.py` has the second cause, and shows that a rank which stays at its cut blocks no other one.
