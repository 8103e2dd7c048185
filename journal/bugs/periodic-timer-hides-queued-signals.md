# A restart replaced pending signals that had the number of a periodic timer

Found by the fixers of signals (models).

- **Symptom.** Three queued signals became one of the timer, with exit status 0.
- **Cause.** A checkpoint left that number queued, because taking a timer's signal ends its count of overruns, and guessed the origin.
- **Fix.** It takes every signal. For one of a periodic timer, it sets that timer to the absolute time of the first expiration that the signal
  counts. The kernel then queues the timer's own signal again, with the same overruns. A restored process gets a copy.
- **Cost.** Each such checkpoint delays the timer by the time between two system calls. A timer on `CLOCK_THREAD_CPUTIME_ID` gets a copy also
  without a restart, because only its creator can read that clock: its next expiration is a second signal instead of an overrun.
- **Tests.** `queued_signal_shares_periodic_timer_number`; `checkpoint_loses_timer_overruns` still passes.
