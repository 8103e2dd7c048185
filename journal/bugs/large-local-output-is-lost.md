# A large output on a host's own disk stays behind when its rank moves

Finding: `large_local_output_is_lost`, by the author of the copies of local outputs (a model). It is open.

- **Symptom.** A rank has written over 32 MiB on its host's own disk, and continues on another host. The job ends with 1, also if the first host is alive.
- **Cause.** Only smaller outputs travel in the rank's checkpoints. [copies-of-local-outputs.md](../decisions/copies-of-local-outputs.md) has the options.

## No small change keeps both promises

At 98936ca6, V6 called such a job exact, and said that its outputs stay on the failed host. If that disk was gone, this was a loss with status 0. Once a host's node has crashed, nothing of the job runs there,
so the others cannot tell an intact disk from a lost one. Status 0 without a loss therefore needs a copy on another host. V6 stays weaker for the outputs that have none.

| Option | Outcome |
|---|---|
| A limit of 1 GiB, as for `$TMPDIR` | Built, and dropped. A rank appended 8 MiB in each of 40 steps, with a subprocess and hence a checkpoint in each. That took 51.7 s and 341 MiB, instead of 3.2 and 3.4 s and 41 MiB. A second run was stopped after about 40 s. Each checkpoint reads and sends the growing file, and the limit would only have moved |
| Status 0 and a warning | Rejected: the file is lost if the disk is |
| A node that rejoins confirms its host's files | Not built. It helps only if that node is started again without a reboot |
| Send each output's new bytes to the backup's disk | Not built. It closes the bug, but is a new kind of transfer, with its own copies for joining replicas and snapshots |

By reading, a drain or a move is not affected: a rank that has changed a local file has a host dependency, and stays.
[Two other cases](replaced-common-file.md) in which V6 had become weaker are exact again, and so is [a job with restart code](carried-output-at-stop.md) that is never resumed.
