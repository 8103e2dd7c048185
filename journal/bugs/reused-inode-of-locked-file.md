# A reused inode number makes a restart unverified

Finding: `reused_inode_makes_restart_unverified`, by the tester of stress and limits (a model). It is open.

- **Symptom.** Each rank locks its own state file, and removes its old ones. After one crash the job ends with 1, and
  names a lock "that rank 4 also takes".
- **Cause, from reading.** `compute_lock_key` identifies a file by its inode number alone, and the `PathUseTable` keeps
  each key for the whole job. A new file inherits the accesses of a removed one.
- **Fix.** None was tried. The finding's `FINDING.md` has a proposal.
