# A move left behind local paths that no logged write had made

Finding: `move_leaves_setup_file_behind`, by the tester of the fixes to the operator's tools (a model).

- **Symptom.** Short pauses moved a rank away from a local file of its setup, thread or child, or from its scratch directory. The job
  ended with status 0 and another result.
- **Cause.** Only a logged write kept a rank on its host, so whatever the log did not see counted as safe.
- **Fix.** `host_dependency.cpp` sees each trapped call of any thread that opens a file for writing or changes a path. Before the filter
  exists, wrappers of the C library's functions report the same. What cannot be observed counts as unsafe: any subprocess, and any
  write of an unwrapped Python script before it loads the library.
- **Rejected, by reading.** A scan of the local disks cannot tell the rank's files from those of the user's other processes. A filter from the
  library's constructor would kill a setup that blocks `SIGSYS`.
- **Cost.** Such a rank never moves to another host, even if its subprocess wrote nothing or its temporary file is gone. Its node then
  does not withdraw, and after a failure the rank stays on its backup's node. Each such call costs a `stat` and a `statfs` until one is local.
- **Still open.** Paths from raw system calls, from a wrapper under a random name, and from Python before `import tidemark` if it wrote no byte.
- **Test.** The finding's script, with seven cases.

The open finding `move_leaves_unobserved_path_behind` shows a remaining case. The auditor of the known issues, a model, wrote it.
