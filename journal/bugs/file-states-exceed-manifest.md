# The states of many output files exceed the manifest's limit

Finding: `many_output_files_stop_snapshots`, by the tester of stress and limits (a model).

- **Symptom.** On node-local disks, every snapshot fails once the job has written about 200,000 files. The message
  blames reductions.
- **Cause.** `store_node_states` puts the state of each file that a rank has ever used into the manifest, in
  hexadecimal. `publish_generation` refuses a manifest of over 64 MiB.
- **Fix.** Each node stores its states as a file beside its images, and that is copied, surveyed and kept like them. Every disk compares the
  shared files with the states that it has. Only the inputs in common directories stay in the manifest, because every node needs them.
- **Rejected.** Fetching all files of states to the coordinator. The fetcher asks the members in turn, which is quadratic in the nodes.
- **Cost.** Each shared file is compared twice, on different hosts at once. The layout of the image set changes, which only its own build reads.
- **Test.** The finding.
