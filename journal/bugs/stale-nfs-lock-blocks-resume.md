# A lost host's file lock blocked every resume

Finding: `nfs3_lock_of_lost_host_blocks_resume`. Found by the tester of sites (a model).

**Symptom.** After a power loss of one host on NFS 3, each resume reported that another job still used the directory.

**Cause.** The server keeps a lock until its host has rebooted, and any conflict counted as a running job.

**Fix.** Each holder also locks a byte that depends on its kernel. If no holder of this kernel is alive, and no record has been renewed for 40 s, the successor supersedes their jobs and
replaces the lock file. The lease of 4 s would suffice for processes, but the kernel of a paused job may write dirty pages for 35 s.

**Cost.** Such a resume waits 40 s. A job that is paused on other hosts for that long is now superseded instead of blocking.

**Test.** The script, and two tests of `DirectoryLock`.
