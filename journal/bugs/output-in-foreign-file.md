# Stored output went into another user's file

Finding: `stored_output_in_foreign_file`. Found by the tester of the operator's tools (a model).

**Symptom.** With umask 002, a member of the group created `rank-0.err` first, and read the text.

**Cause.** The output directory was created with the umask, and its files were opened without a check.

**Fix.** The directory has mode 0700. `open_own_file` follows no link, and refuses a file whose owner differs from that of a new one. A node's log uses it too. A comparison with the
user's own ID would have lost the output under root squash.

**Cost.** One `fstat` and one `fcntl` for each open.

**Test.** The script.
