# An exit on SIGTERM after finalizing counted as success

Found by the tester of the operator's tools (a model).

- **Symptom.** A handler exited with 0 while rank 0 wrote its result after `tdm_finalize_worker`. The job exited with 0 and a truncated file.
- **Cause.** An exit after `SIGTERM` counted as a kill only before finalizing, so that ranks can agree to stop.
- **Fix.** It also counts if the signal has arrived since `tdm_finalize_worker` began.
- **Cost.** A rank that handles such a signal and still finishes its work is restarted too, or lost if it is unprotected. Its exit looks the same: `finished_rank_with_sigterm_is_lost`.
- **Test.** `sigterm_after_finalize_truncates_result`.
- **Wrappers.** The same tester lost a slow filter's last lines, because a stopping node accepted the status 0 of a finalized rank's wrapper.
  That exception is deleted: every exit in the grace period counts as interrupted. Test: `shutdown_truncates_filter_output`.
- **`sigwait`.** The call filter notes a `SIGTERM` that it returns. Test: `sigwait_after_finalize_truncates_result`. Nothing observes
  `signalfd`, or `sigwait` without that filter, so only a stopping node detects those exits.
