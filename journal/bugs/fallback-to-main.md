# The fallback to main exposed mistakes in restartable programs

Finding: `k03_fallback_to_main`. The tester of the known issues, a model, reproduced it. It is partly open.

**Symptom.** A `TDM_RESTARTABLE` rank that could not be replayed started in `main`, and the job ended with a wrong count and
status 0. Both programs break the rules of docs/guide/restartable.md, which tests with kills do not reveal: those ranks replay.

**A write after the commit of the last phase, without `tdm_end_phase`.** Until a restart this makes the same calls as a
correct program, whose write follows the phase's block. Now the restarted rank notes that it has skipped the phase and ended
the step without a write. If a later step writes at that point, its commits are refused. A failure in the last such step
is still not detected. A correct program that omits `tdm_end_phase`, and writes there only in some steps, is refused too;
adding the call ends that.

**A step taken from the barrier count, without a position.** This is open. The restarted rank repeats a critical section.
Two rules were examined and rejected, because correct programs make the same calls:

| Refuse the start in `main` after a release | It would lose |
|---|---|
| Of any rank without a position | Every program that keeps its position in its own shared variables, as `tidemark.h` describes |
| Of one that also reads the barrier count | Such programs that log the count, like the workloads of the fault tests |

No rule on calls or page accesses can separate the two: a program that keeps a flag for its critical section in the same page makes
the same calls and touches the same pages, and is correct.

The window is narrower now: a silent command of `system` no longer unprotects the rank, so `k03_fallback_to_main` replays and passes.
`fallback_to_main_without_position` shows the remaining bug with a command that prints. Replaying such a rank to its last commit and
repeating the rest was examined and not built. It would repeat appends to files that a start in `main` opens afresh, and would not
help a rank that stays unprotected across commits.

**Test.** `bindings.Restart.FallbackToMainDetectsSkippedWritesAfterTheLastCommit`.
