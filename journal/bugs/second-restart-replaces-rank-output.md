# A second restart replaced another rank's result by a wrapper's file

The author of the wrapper's timestamp predicted the first case. The tester of that fix showed it, and found the second. Both are models.

**Symptom.** After two restarts of one rank, a file had only its wrapper's placeholder or header, with status 0 and no warning.

**Causes.** A file with the [wrapper's timestamp](shadow-file-hides-wrapper-writes.md) was replaced by as many lines. But the node sets that timestamp at the restore, also if
another rank has rewritten the file since the wrapper. And the replacement was a rename, so a rank that had the file open then wrote to an unlinked inode.
Both were regressions for files of several lines. The second was older for a header of one line.

**Fix.** An equal line count replaces only a single line again, so `wrapper_reads_stale_file` has its first trigger back, which is reported. Contents of up to 4 KiB are
copied into the original's inode. From reading, a larger header still replaces the inode.

**Remaining** (`longer_placeholder_replaces_rank_output`). Longer contents and single lines replace such a result, as they did before the timestamp. Only a shadow file for every write of the wrapper would
tell the writers apart. It was not built, because `stat`, `exec` and unguarded programs would then see the old file.

**Test.** `second_restart_replaces_rank_output`.
