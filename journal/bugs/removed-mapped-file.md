# A rank was lost after removing a file that it had mapped

**Finding.** `own_unlink_of_mapped_file`, by the tester of the clients, a model.

**Symptom.** The replay failed because the file "has changed", although the rank counted as protected.

**Cause.** The log had only the file's status, which the rank's own `unlink` or `rename` then invalidated.

**Fix.** The record of the call that removes the last name has the contents and status of a file that was mapped since the last
commit. A replay maps that copy, and accepts a logged status that equals it. If the file has over 1 GiB or another name, or
something can still write to it under a mapping, the rank is reported as unprotected.

**Cost.** The contents are in the log. A removal in an interval with a mapped file resolves its path once more.

**Tests.** The finding's script, `OpenFileTest` with `remove_mapped_files`, and
`RemovingAMappedFileThatTheProgramCanWriteEndsTheProtection`.
