# One lineage owns a snapshot directory

**Problem.** Two jobs with one directory shared the undo journal, so the resume of one rolled back the files of the other. A second job must still be able to start: the manual
promises that only its snapshots fail.

| Option | Why not |
|---|---|
| The first job to start claims the directory | It refuses a job that runs today, and a dead job's claim needs a test of liveness |
| The first job to begin a snapshot claims it | The ranks record as soon as the barrier is released, so each would have to check the claim. The dead job's claim remains |
| A lineage ID in each record | The jobs would still share the record numbers, the heads and the lists of paths |
| `undo` as a link to the owner's journal | A host's own disk may have the link of an earlier job |
| **One journal for each lineage** | Chosen. The first manifest is the only claim, and no job needs to know whether another is alive |

The lineage's ID was the checksum of the job key, which two runs of one `tidemark node` line share. It is now the random ID of the first membership record, so a new job
never meets an old journal, and nothing has to be removed at the start. A publication removes the journals of lineages without a manifest.

The lock and the ownership records stay common to all lineages. A second job that has tried a snapshot therefore delays the first one's resume until it ends, and it keeps
writing records to its own journal.

**Cost.** It was below the noise of a machine with a load average of 150. Three alternating pairs of 600 steps on two nodes, against 98936ca6:

| Job | Before | After |
|---|---|---|
| A resumable program with snapshots back to back | 4.2, 4.4 and 3.9 s, with 115, 36 and 42 snapshots | 4.2, 4.3 and 4.4 s, with 82, 62 and 31 |
| A plain program that appends in each step, without a snapshot | 5.5, 5.0 and 6.0 s | 6.0, 5.8 and 5.4 s |

A node learns the lineage of a resume only from the plan, so the requests that precede it carry the ID. Workers read it from the node's shared state.
