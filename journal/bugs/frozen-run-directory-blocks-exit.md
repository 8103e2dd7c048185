# A frozen run directory kept a finished job from exiting

Finding: `frozen_run_directory_blocks_exit`. Found by the tester of the operator's tools, a model.

**Symptom.** The launcher waited for the thaw, without a message.

**Cause.** The membership thread removed the marker file before the node sent its result.

**Fix.** A detached thread updates the files. After 20 s the node warns and sends its result, and the launcher ends as for any node that does not exit.

**Cost and limits.** Linux keeps the node's process until the thaw, so `tidemark node` does not return before it. A remaining marker refuses one rerun.

**Test.** The finding's script.
