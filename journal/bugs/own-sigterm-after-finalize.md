# A finalized rank's own SIGTERM failed a healthy job

Found by the tester of the fixes of signals (a model). It was a regression of [another fix](sigterm-after-finalize.md).

- **Symptom.** Each rank sent itself `SIGTERM` after `tdm_finalize_worker`, handled it, and exited with 0. The job exited with 1.
- **Cause.** Only the call filter recognized a rank's own signal. `--restart phases` has no filter, and a timer makes no call.
- **Fix.** `tdm_finalize_worker` adds `SA_SIGINFO` to the handler's action, and the signal's sender decides.
- **Test.** `own_sigterm_after_finalize_fails_job`.
- **Open.** A child's signal, and under `--restart phases` a later handler without `SA_SIGINFO`: `finished_rank_with_sigterm_is_lost`.
