# A reused inode number makes a restart unverified

Finding: `reused_inode_makes_restart_unverified`, by the tester of stress and limits (a model).

- **Symptom.** Each rank locks its own state file, and removes its old ones. After one crash the job ends with 1, and
  names a lock "that rank 4 also takes".
- **Cause.** `compute_lock_key` identifies a file by its inode number alone, and the `PathUseTable` keeps
  each key for the whole job. A new file inherits the accesses of a removed one.
- **Fix.** The key also has the file's birth time, or on NFS its file handle. Hosts may differ in which of them they know, so a restored lock
  also conflicts with each lock of that inode number that has another kind of version, or none. A difference between hosts thus errs towards unverified.
  The rule assumes that all NFS clients get one handle for a file, as they do for one export.
- **Test.** The finding.
