# A replay loaded a library's current file

**Finding.** `library_replaced_before_replay`, by the tester of the languages, a model.

**Symptom.** A rank loaded a generated library, overwrote the file with the next one, and failed before its commit. The replay
ran the second library twice, and the job printed a wrong total with status 0. If the file was removed, the rank was lost.

**Cause.** Libraries and locale data counted as constant, so the log had neither their contents nor their status.

**Fix.** Each mapping of a file on the initial thread has a record. For a library it follows the mapped bytes, and a replay maps
those. The segments that the dynamic loader maps over the whole file share its bytes.

**Rejected.** A check of the file's status would lose every rank that imports a module from its host's own disk. Logging the
contents only before the rank's own change of the file misses other programs' changes.

**Cost.** A library that is loaded after `tdm_init_worker` goes to the backups once more, with a round trip per 16 MiB. The commit
checkpoint after it has the same bytes. On three nodes of one overloaded machine, loading 31 MB and the next barrier took 397 to 490 ms
instead of 288 to 328 ms (three runs each).

**Tests.** The finding's script, and `OpenFileTest` with `overwrite_mapped_library`.
