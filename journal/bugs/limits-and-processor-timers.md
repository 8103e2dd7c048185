# A restore lowered a resource limit, and started a disarmed timer

**Findings.** `raised_resource_limit_after_restart` and `disarmed_processor_timer_after_restart`, by the testers of leads and
of contracts, both models.

**Symptom.** A restarted rank died of `SIGXFSZ` although it had raised `ulimit -f`, or of `SIGPROF` from a timer that it had
stopped.

**Cause.** The image had only two of the limits. The restore took a timer with an interval and no remaining time for an
expired one, which holds only for `ITIMER_REAL`.

**Fix.** The image has all soft limits. A restore raises them to the hard limits while it recreates memory and threads, and
then sets the saved ones. Only `ITIMER_REAL` is started again.

**Cost.** None.

**Tests.** The findings' scripts.
