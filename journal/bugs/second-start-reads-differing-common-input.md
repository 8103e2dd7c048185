# A second start read another host's differing copy of a common input

Finding: `second_start_reads_differing_common_input`. It was a known issue from reading, and its auditor (a model) wrote the script.

- **Symptom.** A rank lost its host before `tdm_init_worker`, and started again on another. It read that host's differing input, and the job ended with 0.
- **Cause.** The digests of the first host travel in [a checkpoint](differing-common-input.md), and a second start has none.
- **Fix.** A node computes one hash for each common directory. If it starts a rank for the first time, it stores those as path uses of the new kind `initial_state`.
  A second start on another node enters a dependency on each directory that it uses, with its own node's hash. The two conflict if the hashes differ. Snapshots omit both.
- **Rejected.** Marking each second start that reads a common input would break V4 and V6 for equal copies. One hash per file would put up to 250,000 entries into each shard.
- **Cost.** One more use per directory in each shard, and a new value in the nodes' messages. A second start is unverified if an unused file differs, such as
  an earlier job's output, or if a file had no hash at a node's start. The time was not measured.
- **Not covered.** A host that fails before its first tick has stored no hash. The other hosts are still compared, and the result is that of a job that started without it.
- **Tests.** The finding's script, with differing and with equal copies, and `PathConflicts.DependencyConflictsWithAnotherInitialState`.

The tester of files (a model) found two faults in that fix.

- `run_directory_makes_second_start_unverified`: the hash covered the nodes' own files. It now omits the run directory and the node's temporary directory if they are below the common one.
- `second_start_misses_first_hosts_copy`: the hash was appended to the logs, but sent only with the first commit, after which no second start happens. It is now sent at once.
  The rank's command does not wait for that. The script has to wait for a duration, so it is `slow`.
