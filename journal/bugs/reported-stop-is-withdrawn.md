# A crash deleted a stop that had been reported

Finding: `crash_deletes_reported_stop`. Found by the tester of the operator's tools (a model).

**Symptom.** On the hosts' own disks, `tidemark snapshot --stop` succeeded, and the failure of one node then removed the snapshot.

**Cause.** The command took the first manifest for the result, but that precedes the second copies.

**Fix.** There, it waits for a mark that each node writes once the job has ended at that manifest.

**Cost.** The command also waits for the copies.

**Test.** The script.
