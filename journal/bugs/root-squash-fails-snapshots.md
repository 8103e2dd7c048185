# Under root squash, every snapshot failed

Finding: `root_squash_prevents_snapshots`. Found by the tester of sites (a model).

**Symptom.** A job of root ran to the end of its allocation without a snapshot.

**Cause.** The journal must belong to the user, and the server gave it to `nobody`. That was checked only at each snapshot.

**Fix.** A node tests a new directory when its first rank that needs images initializes, and ends the job. Accepting the mapped owner would let each process with that
owner replace the images. Restartable programs have none, and run as before.

**Cost.** One `mkdir` and `rmdir` on each node at the start.

**Test.** The script.
