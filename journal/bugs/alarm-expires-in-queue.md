# An alarm expired while its job was stopped

Finding: `watchdog_alarm_kills_resumed_job`. Found by the tester of a user's workflows (a model).

**Symptom.** Each resume ended at once with `SIGALRM`.

**Cause.** A restore kept the deadlines of timers, which suits a restart after seconds.

**Fix.** At a resume, timers keep their remaining time and the monotonic clocks continue from their last readings, as across a machine's suspension.

**Cost.** A timer with an absolute time of day fires late by the time between the jobs.

**Test.** The script.
