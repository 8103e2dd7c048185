# A rank was lost if another rank replaced a shared file during its restart

Finding: `status_file_rewritten_during_restart`. The tester of the restart fixes, a model, found it. It was a regression of
[the check of a wrapper's changes](wrapper-changes-outputs.md).

**Symptom.** Python ranks replaced `status.txt` under a lock. After one crash the job ended with "a wrapper or other code that
ran again has truncated or removed status.txt".

**Cause.** The check attributed every file that had become shorter since the new process's start to the code that ran again,
although the other ranks keep running.

**Fix.** The checkpoint and the replay record whether a rename was the rank's last change of a path. If such a path now names
another file that is not empty, in the same directory, a newer version has superseded the rank's. The message names a
concurrent writer as a possible cause.

**Remaining.** A rank under a wrapper or an interpreter is still lost, with an error, if another rank shortens one of its files
in place (`open(path, "w")`) during the restart. The file's metadata is the same as after a wrapper's truncation. To tell them
apart, the ranks would have to report their changes to each other.

**Rejected.** Accepting every new inode would hide `rm result.csv; echo step >result.csv` before a program that appends.
Accepting changes after the restore would hide a truncated log to which another rank has appended since.

**Cost.** A wrapper that replaces a renamed output by a new, shorter file is no longer detected, like one that removes it. Nor is
a truncation of the version that another rank has renamed to that path.

**Tests.** The finding's script, and `test_renamed_file_is_superseded_by_a_concurrent_writer` in
`tests/restart/jobs/wrapper_test.py`. Two more tests there check that the exception covers neither a truncation nor an appended file.

`file_shortened_during_restart` was the remaining case. [The guard](wrapper-changes-outputs.md) has since fixed it, except for
wrappers with unguarded programs.

The open finding `file_shortened_under_unguarded_wrapper` shows a remaining case. The auditor of the known issues, a model, wrote it.
