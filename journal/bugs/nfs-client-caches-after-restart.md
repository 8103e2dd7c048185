# A restarted rank saw its new host's outdated NFS cache

**Found by** the testers of outside assumptions and of sites, both models, with a real NFS server in QEMU. A successor did not find a file that its rank had created, repeated a `mkdir`
that had succeeded, or read the version of a file that a rollback had removed. Each job ended with a wrong result and status 0.

**Cause.** An NFS client caches names, absences and attributes for up to 60 s. That is coherent with its own host's changes, but a successor continues another host's work.
Single call sites revalidated, one of them with an `O_PATH` open that revalidates nothing. No test had a cache: all hosts shared one `bindfs` mount.

**Fix.** `restart/paths/revalidation.h` is the one owner. After a restore, or a start in `main` on another host, `PathWalk` revalidates each inode once with `AT_STATX_FORCE_SYNC`.
Every call with a path now walks it, also on the first host, and so do the restore's own opens and the tracer of subprocesses. The table is keyed by inode, because a rename would
give an outdated directory a path that counts as done. It has a fixed size, and a collision costs one more `statx`.

Without a boot ID, as with `subset=pid`, all hosts had one identity, so a restart elsewhere could skip the checks of paths. The host name now stands in (from reading; no test).

**Not fixed.** Subprocesses are traced only on another host. After a resume on the first host, a subprocess can see a cached entry from before the rollback in a directory
that the rank itself has not used yet. The auditor of the known issues, a model, ran `nfs_resume_reads_rolled_back_file` with `popen("cat data/value")`, once in each variant.
With that subprocess in both jobs, the total was 34 instead of 30, and 30 after a remount, but the first job's subprocess made both resumes unverified. With it in the resumed job alone,
the total was right, for a reason that was not found. So the stale read exists, and no script shows it with status 0.

**Tests.** `nfs_restart_misses_own_file`, `nfs_restart_repeats_mkdir`, `nfs_resume_reads_rolled_back_file`.

**Cost.** After a restore: one `statx` per inode, and on the first host one `lstat` per component of each path, as on other hosts before. Not timed.

**A regression.** At first a forked child walked its paths too, and the tracer reported that walk's `lstat` of a local parent directory as the child's. The contract row `local_file_in_child` showed it.
