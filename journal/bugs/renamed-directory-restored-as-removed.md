# A renamed directory was restored as removed

**Finding.** `renamed_directory_restored_as_removed`, by the tester of the clients, a model.

**Symptom.** A rank removed the directory `latest`, and gave its working directory that name. After a restart it was in an empty,
removed directory.

**Cause.** The restore compared the directory's last path with all removals of the log, also with earlier ones.

**Fix.** It follows renames and removals together, in the order of the log.

**Cost.** None.

**Test.** The finding's script.
