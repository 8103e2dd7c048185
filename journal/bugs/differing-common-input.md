# A restarted rank read another host's differing copy of a common input

Finding: `differing_common_input_changes_result`. It was a documented precondition, and a model wrote the script.

**Symptom.** The copies differed before the job. A rank first opened the file after its restart on another host, and the job ended with 0.

**Cause.** Only changes during the job were detected, and the failed host can no longer describe its copy.

**Fix.** Each node lists and hashes its common directories into a table in its shared memory (`common_file_hasher.h`), under the keys that a change of each path would have. A rank copies
that table into its checkpoints. On another host, each dependency on a common path looks its key up in both tables. So only a difference that the rank uses counts.

| Rejected by reading | Why |
|---|---|
| One digest for each directory, compared at the start | Outputs of earlier jobs, and every resume, would make it differ |
| The digests in the ranks' records and the barrier's tree | They would grow messages and manifests with the number of files |
| The rank hashes the file when it opens it | Closing that descriptor would release the program's record locks |
| The job waits for all hashes | A directory of 100 GB would delay each start by minutes |

**Remaining.** `large_differing_common_input_changes_result`: until a checkpoint has a file's hash, only its size is compared.

**Cost.** Each node reads the common directories once, after the first second with the lowest priority, and calls `lstat` for each entry before it starts. Each rank keeps 24 bytes for each file.

**Tests.** The script, and `DIFFERENCE_ROWS` in `tests/contract/rows/paths.py`.
