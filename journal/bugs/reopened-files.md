# A restore opened another file than the rank had, or none

**Findings.** `replaced_file_on_shared_file_system`, `open_file_published_by_link`, `rename_before_close`,
`restart_file_replaced_while_open`, `output_with_read_only_mode` and `chdir_into_removed_directory`. The testers of
restarts, contracts, clients and outside use, all models, found them.

**Symptom.** A restarted rank continued in the file that had replaced its own, or wrote to a nameless copy of a linked file,
with status 0. In the other cases a protected rank was lost, because a path no longer existed or a mode forbade the `open`.

**Cause.** The restore opened the path that the program had used, and compared inode numbers only on the same host's own
disk. It took the suffix ` (deleted)` for a file without any name. A replay repeated every `chdir` against the present
directories.

**Fix.** Checkpoints and records have a `FileLocation`: the absolute path, the inode number and the birth time. The restore
follows the later renames and links in the log, and accepts only the same file on every file system. A host's own copy of
an input file must have the same size. Only the last `chdir` must succeed. A checkpoint looks for the other name of a
linked file, and is refused if it finds none. A missing file gets a placeholder, and loses the rank at the end of the log if
it is open for writing, and otherwise at its first use. If the mode forbids the access, the owner's permission is added for
the duration of the `open`.

**Cost.** Five more system calls and about 100 bytes of log per `open`.

**Tests.** `OpenFileTest`, `AReplacedFileIsNamed` and the findings' scripts.

**Compared with the manual of 0.2.0.** `replaced_file_on_shared_file_system` passes with a lost rank, and stays fixed: "Absent or
replaced: The rank is lost, with the path in the message". `output_with_read_only_mode` and `restart_file_replaced_while_open` no
longer accept the loss of an unprotected rank.
