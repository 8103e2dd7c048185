# The fifth kill of a rebuild ended the job

Finding: `k22_fifth_rebuild_kill`, by the tester of known issues (a model).

- **Symptom.** A short memory shortage discarded committed pages whose checkpoint and log were intact.
- **Cause.** Five attempts followed each other without a delay.
- **Fix.** The delay doubles from 50 ms to 10 s, until `--unavailable-timeout`. A rebuild that never fits now holds the job that long.
- **Test.** The finding's script.
