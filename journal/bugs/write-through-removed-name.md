# A write through a removed name made the resume unverified

A tester of stop and resume, a model, found it by reading.

- **Symptom.** A rank opened a file with two names, removed the opening one, and wrote to it. A resume from the preceding snapshot ended with 1.
- **Cause.** The kernel reports only the opening name, and an undo record needs a path.
- **Fix.** The rank searches the other name as a checkpoint does: in the same directory, and among the paths that it has written. Without one, the resume stays unverified.
- **Cost.** That search for each record of such a file.
- **Test.** `write_through_removed_name` in `tests/resume/restored_files_test.py`.
