# A large output on a host's own disk stays behind when its rank moves

Finding: `large_local_output_is_lost`, by the author of the copies of local outputs (a model). It is open.

- **Symptom.** A rank has written over 32 MiB on its host's own disk, and continues on another host. The job ends with 1, also if the first host is alive.
- **Cause.** Only smaller outputs travel in the rank's checkpoints. [copies-of-local-outputs.md](../decisions/copies-of-local-outputs.md) has the options.
