# The launcher waited for a hung ssh login beyond the start timeout

Finding: `hung_login_outlasts_start_timeout`. A known issue without a test, which a model had seen with a stand-in for ssh.

**Symptom.** With `--start-timeout 3`, two failed logins and one hung login, the launcher still ran after 45 s.

**Cause.** Only nodes enforced the timeout, and none had started.

**Fix.** Each agent reports the start of its node. If only incomplete logins remain after the timeout, and at least 5 s, the launcher
names them and exits with 1. A slow host can still join a job that runs.

**Cost.** A job whose logins all take longer than `--start-timeout` now fails.

**Test.** The script.
