# A rank's previous node wrote its incomplete line again

Finding: `moved_rank_repeats_incomplete_line`. Found by the tester of the operator's fixes, a model. The fix of
[undelivered output](undelivered-output.md) had caused it.

**Symptom.** Under `tidemark node`, after a rank had moved, all writes of its current line were in the output of both nodes.

**Cause.** The checkpoint carries the incomplete line to the new node. The old node kept its copy, and wrote it as soon as no
other rank printed there.

**Fix.** An incomplete line is not due while its rank has no process on the node. It cannot be discarded at once, because the
rank may restart there. A job that fails still writes it, since it may be a lost rank's last message.

**Cost.** None.

**Test.** The script.
