# A resume in main dropped a carried output

**Found by** the tester of sizes and host files (a model), in the new [copies](../decisions/copies-of-local-outputs.md). A rank of a `TDM_RESUMABLE` program had left a failed host with a copy of its output.
The job was stopped and resumed, and ended with 0 and without the file.

**Cause.** The copy suppressed the unverified mark, and a snapshot without images has no copy.

**First fix.** If the program had restart code and the job a snapshot directory, a copy did not suppress the mark. Such a job then ended with 1 even if it was never resumed.
The file was still lost with status 0 in a common directory, under `--restart phases`, and if the snapshot's barrier preceded the rank's first commit after its replay. A new script showed all four.

**Fix.** The mark belongs to the snapshot, not to the running job. Before a commit, a rank reports one of its local outputs, preferably one of an earlier host, and its node replicates that with its own host's identity.
A snapshot without that rank's image is unverified if the output is on an earlier host, or if another host has got the report. The second condition needs no commit of the new process.

| Rejected | Why |
|---|---|
| Create the file after the replay | A rank of the new host could read it |
| Store the outputs' hosts in the snapshot | Every resume on other machines would be unverified, although the files are intact |

The first version lost the mark, because `ImageSet::merge_images` ignores a part without images.

**Cost.** Such a snapshot has the manifest version of an unverified one, and `tidemark export` exits with 1 for it. A resume from it is unverified even if the rank would replace the file later.

**Still a precondition.** A host that fails after the snapshot takes the earlier outputs with it.

**Tests.** `carried_output_is_lost_at_stop` and `output_on_failed_host_is_lost_at_resume`.
