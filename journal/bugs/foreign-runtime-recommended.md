# A refusal named another user's executable

Finding: `refusal_recommends_foreign_runtime`. Found by the tester of the operator's tools (a model).

**Symptom.** A member of the group replaced `DIR/runtime-ID`, and the resume after an upgrade told the owner to run it.

**Cause.** DIR was created with the umask, and the message checked nothing.

**Fix.** Only its owner can write to a new DIR. The message names the runtime only if that is a private directory of the user, and if no other user can rename it.

**Cost.** None.

**Test.** The script, and `snapshot_of_98936ca6` for a directory that others can write to.
