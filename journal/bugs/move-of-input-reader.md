# A drain moved a rank that was still reading a pipe

**Found by** the tester of membership and the operator's tools, a model. The drain exited with 0, and the healthy job ended unverified.

**Cause.** An input of the node that had not ended prevented only a start in `main`, although a restored rank reads the new node's input too, of which only the start can be compared.

**Fix.** It prevents every move, so the drain is refused with that cause.

**Test.** `move_of_input_reader_is_unverified`. **Cost.** That node cannot be drained until its input has ended.
