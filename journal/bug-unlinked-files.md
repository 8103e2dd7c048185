# An unlinked file was restored empty, or once per descriptor

**Findings.** `unlinked_file_filled_through_its_path` and `unlinked_file_opened_twice`, by the testers of contracts and of
restarts, both models.

**Symptom.** After a restart, an unlinked file lacked what another descriptor or another rank had written. The status was 0.

**Cause.** The log assumed that it had all contents of a file that was empty when one descriptor opened it. A checkpoint
restored a separate copy for each open file description.

**Fix.** The record of the call that removes the last name, also by a `rename` onto it, has the file's contents and the state
of all its descriptors. It uses the checkpoint's code, which now restores one file for all of them. A file that another
process of the host has open, with a writer among them, is not saved: the rank is reported as unprotected.

**Cost.** The contents, up to 16 MiB, are in the log twice. Saving an unlinked file reads the descriptors of the host's
processes, unless the same interval has created it.

**Still open.** A rank that shares an unlinked file is lost with its node, and sharing across hosts is not detected. The
file would need a name until its last user closes it.

**Tests.** `OpenFileTest` and the findings' scripts.
