# `k22_fifth_rebuild_kill` could omit a kill

One CI run ended with "no rebuild started after 4 kills". The script ran `tidemark status` twice for each kill, 0.2 s each time, while the replay lasted 0.3 to 0.6 s. If the second
call came too late, it killed nothing, counted a kill, and waited for a replay that had no cause. With added logging, 2 of 12 runs under load omitted their last kill and passed.
The failed run kept no log of the job, so its cause is inferred from these.

The script now stops each new child of the surviving nodes while it calls `tidemark status`, and counts only a kill of rank 1's replaying process. It passed 36 of 36 runs beside a CI.

A model that had not written the change found it at least as strict, and that kills probably come earlier in the replay. It was not run on a build with the bug.
That reviewer also noted that the script has not killed a `DetachedReplay` since 96391914, and found no other test of the delay in `DetachedReplay::handle_early_exit`.
