# A user with many groups had no protected rank

**Found by** the tester of sites, a model. With 900 groups, each rank was reported to have "a thread that the C library has not created".

**Cause.** `for_each_line` stopped at the line `Groups:` of `/proc/self/status`, which exceeded its buffer, so every later field read as 0, the pending signals included.

**Fix.** It skips a long line and continues. It still returns false then, so a reader of `/proc/self/maps` cannot miss a mapping silently. The comparison of groups reads the whole file.

**Test.** `many_groups_unprotect_ranks`. **Cost.** None.
