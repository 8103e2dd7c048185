# Another host's copy of an open file or directory differed

Findings: `open_file_changes_inode_on_other_host` and `directory_listing_skips_entries_on_other_host`, by a tester of the clients (a model).

- **Symptom.** On another host, Fortran took an open input for closed and read it again, and a listing skipped and repeated entries. The job exited with 0.
- **Cause.** A restore let a copy stand in with its own `st_ino`, and with the old directory offset, which is valid only in its own file system.
- **Fix.** The copy reports the first identity, also after `close`. A listing that had ended is restored at its end. Any other one loses the
  rank at its next `getdents`, unless the program rewinds it. An earlier attempt had ended the identity at `close`, and lost the rank at once.
- **Cost.** Such a listing loses the rank even if both copies have the same order. Each `getdents` of a local directory takes six more system calls.
- **Tests.** The findings' scripts, `tmpfs_listing_on_other_host`, `file_identity_changes_at_close` and `abandoned_listing_loses_rank`.

**Compared with the manual of 0.2.0.** Files "Open again at the same offsets", if the new machine reaches them "by the same
paths". So the loss of a rank inside a listing is a bug, `directory_listing_loses_rank`.

- **Fix.** If the first `getdents64` of a local directory fills its buffer, the log gets a hash of all its names, and the rank keeps a hash of each
  returned name. A copy with the same names then supplies the remaining entries. Any other copy still loses the rank.
- **Cost, not measured.** Such a directory is read twice, and each returned entry takes 8 bytes. Each `getdents64` takes two more system calls.
- **Tests.** `directory_listing_skips_entries_on_other_host` and `tmpfs_listing_on_other_host`, whose first jobs no longer accept a lost rank.
- **`seekdir`.** The rank also keeps each returned entry's offset, in 8 more bytes, and a seek to one of them forgets the later entries. Entries from another
  host's copy get offsets that no earlier host has used. Test: `directory_listing_loses_rank`.
- **Not covered.** A listing on another thread, or after a seek to another offset, still loses the rank.
