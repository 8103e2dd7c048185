# A node could not restart with a full run directory

Finding: `restart_with_full_run_directory`. Found by the tester of the operator's tools, a model.

**Symptom.** `tidemark restart` exited with 0, but the node exited at once.

**Cause.** The node required a new `node-I.pid`, which needs a free block.

**Fix.** If the disk is full and the file exists, the node empties it, warns and starts.

**Cost and limits.** The command still does not learn of other errors at the node's start.

**Test.** The finding's script.
