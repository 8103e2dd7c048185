# After a restart, two scratch files had one inode number

**Found by** the tester of the clients and connectors, a model. HDF5 identifies files by `st_dev` and `st_ino`, so NetCDF returned another open file's data, with status 0.

**Cause.** A rebuilt file reports its first identity through a table entry, which outlasted the file. When the kernel reused that inode, a new file got the identity too, although the first process had given it to a later file.

**Fix.** Each identity, the kernel's or the program's, is in at most one entry: an assignment removes the entries that conflict with it. No other file reports an identity that an entry has.
An outdated entry is then harmless, so removals by subprocesses need not be seen.

**Test.** `scratch_files_share_inode_number`. **Cost.** One more scan of that table per `stat` after a restore; not timed.
