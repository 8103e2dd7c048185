# A file of O_TMPFILE lost its mode

**Finding.** `published_temporary_file_loses_mode`, by the tester of the clients, a model.

**Symptom.** A result that a restarted rank published with `linkat` had mode 0600.

**Cause.** A restore created each unlinked file with that mode, and a replay skipped all changes of attributes.

**Fix.** The checkpoint and the record of the `open` have the mode. A replay repeats changes of a rebuilt file's attributes. A group,
times and extended attributes that were set before the checkpoint are not restored.

**Cost.** None.

**Test.** The finding's script.
