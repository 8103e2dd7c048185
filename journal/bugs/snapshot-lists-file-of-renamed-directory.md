# A snapshot described files that a later rename had moved into a directory

A lead of the tester of the clients and connectors (a model), from random file calls.

- **Symptom.** A resume was unverified because a file "is missing" that had not existed at the snapshot.
- **Cause.** The coordinator reads the files while the ranks go on. A rename over an empty directory had no record which said that the paths below it had been absent.
- **Fix.** The record of a directory says whether it was empty.
- **Cost.** One listing before each `rmdir`, and each rename over a directory.
- **Test.** `tests/snapshot/journal_view_test.cpp`.
