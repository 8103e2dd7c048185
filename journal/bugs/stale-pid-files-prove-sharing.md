# Stale process ID files make unshared run directories count as shared

Finding: `stale_pid_files_hide_missing_output`, by the tester of the operator's tools (a model).

- **Symptom.** A case directory was tried once, and then copied to each host's own disk. With `--no-output-copy` the job exited with 0, and
  `tidemark output` lacked the ranks of the other hosts.
- **Cause.** A node took the existence of its peers' `node-I.pid` as the proof of a shared directory. Those files name no job.
- **Fix.** Before it joins, a node writes its process's random token to `node-I.token`. The token is also the upper half of each of its incarnations,
  so a peer compares the file with the membership.
- **Rejected.** A file in the job's own output directory. Its name is known only after the join, so a peer would have to wait for it, and a timeout
  would fail healthy jobs under load. The job's key: an earlier job on the same hosts has the same one.
