# No rank was protected with /var/tmp on an overlay

**Found by** the tester of sites, a model, under Linux 6.1 in QEMU.

**Cause.** Checkpoints needed `O_TMPFILE`, which that kernel's overlayfs lacks, as NFS does.

**Fix.** After `EOPNOTSUPP`, `create_unnamed_file` creates a file with a random name and unlinks it. Doing that everywhere would need no second path, but a kill between
the two calls leaves an empty file, and nodes are killed often.

**Test.** `overlay_root_unprotects_ranks`. **Cost.** None where `O_TMPFILE` exists. On NFS, a failed host leaves its checkpoints behind as `.nfs*` files.
