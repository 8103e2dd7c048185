# A restarted rank repeated a split barrier whose second half it never calls

Finding: `split_barrier_at_loop_end`. Found by a tester of fixes (a model), as a regression of
[the repetition of a barrier that ends its step](reduction-inside-split-barrier.md).

- **Symptom.** A loop ends with `advance_step` and both halves. After a restart, its first commit after a read was refused. After the last
  step, or with an assigned position, it got the previous barrier's values with status 0. A restart at the end of one of several loops was refused too.
- **Cause.** Each arrival that ended a step was assumed to have its second half in the next step's code. The exemption for critical sections
  that only read also covered barriers and finalization, which hid the mistake. Any second position made a second half ambiguous.
- **Fix.** The mark says whether the barrier spans steps: step 0 called an unmatched second half, or a phase began inside such a barrier.
  Otherwise the rank gets the latest values, and is refused if a second half follows a read. The exemption needs a release without writes.
  Only loops that have started count as earlier ones.
- **The same mistake elsewhere.** With an assigned position, the step's first second half ended the repetition of a later barrier, silently.
  The mark now counts the second halves that precede the arrival in its step.
- **Cost.** A loop that omits its second half in step 0 gives neither sign at first, and is refused: `split_barrier_restart_is_ambiguous`.
- **Tests.** The script, and `worker.SplitBarrierRestart.*`.
