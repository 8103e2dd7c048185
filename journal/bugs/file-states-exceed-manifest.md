# The states of many output files exceed the manifest's limit

Finding: `many_output_files_stop_snapshots`, by the tester of stress and limits (a model). It is open.

- **Symptom.** On node-local disks, every snapshot fails once the job has written about 200,000 files. The message
  blames reductions.
- **Cause.** `store_node_states` puts the state of each file that a rank has ever used into the manifest, in
  hexadecimal. `publish_generation` refuses a manifest of over 64 MiB.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
