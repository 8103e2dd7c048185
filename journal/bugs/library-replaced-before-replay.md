# A replay loaded a library's current file

**Finding.** `library_replaced_before_replay`, by the tester of the languages, a model.

**Symptom.** A rank loaded a generated library, overwrote the file with the next one, and failed before its commit. The replay
ran the second library twice, and the job printed a wrong total with status 0. If the file was removed, the rank was lost.

**Cause.** Libraries and locale data counted as constant, so the log had neither their contents nor their status.

**Fix.** Each mapping of a file on the initial thread has a record. For a library it follows the mapped bytes, and a replay maps
those. The segments that the dynamic loader maps over the whole file share its bytes.

The first fix logged every library, and the replay of one with 200 MiB exceeded the memory limit, as a tester of that fix, a model, showed in
`replayed_library_exceeds_memory_limit`. Beyond 16 MiB per checkpoint, a library that is older than the program now has only a hash. The
replay maps its file if that matches, and otherwise loses the rank with an error.

**Rejected.** A check of the file's status would lose every rank that imports a module from its host's own disk. Logging the
contents only before the rank's own change of the file misses other programs' changes.

**Cost.** A library that is loaded after `tdm_init_worker` goes to the backups once more, with a round trip per 16 MiB, or is read for its
hash. A replay keeps the logged ones in memory.

**Tests.** The findings' scripts, `ALargeInstalledLibraryMustBeUnchanged`, and `OpenFileTest` with `overwrite_mapped_library`.

`changed_large_library_loses_rank`, by the auditor of the known issues, a model, showed a remaining case. The [interval checkpoint](../decisions/interval-checkpoints.md) before
the next output has fixed it, because the image has the library. It remains for a rank that gets no such checkpoint.
