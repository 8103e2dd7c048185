# A restored shared mapping could not become writable

**Finding.** `mprotect_of_restored_file_mapping`, by the tester of the clients, a model. Its script was lost, so the test was
written from the name.

**Symptom.** After a restart, `mprotect` with `PROT_WRITE` failed with `EACCES`.

**Cause.** The restore opened every mapped file read-only.

**Fix.** It opens the file of a shared mapping in the first descriptor's access mode, which `/proc/self/map_files` shows.

**Cost.** One `lstat` per shared mapping and checkpoint.

**Test.** The finding's script.
