# A crash inside a failing write advanced the offset

**Found by** the tester of the clients and connectors, a model. A program that retried on a full disk got a hole for each such crash, with status 0.

**Cause.** The successor repeated the write, and then moved the offset by its whole size, also after an error. A partial repetition returned the error, although its bytes were in the file.

**Fix.** The repetition counts its bytes, moves the offset by that count, and returns an error only for none, as `write` does.

**Test.** `failed_write_advances_offset`; it does not cover the partial write. **Cost.** None.
