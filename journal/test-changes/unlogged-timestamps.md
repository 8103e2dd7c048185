# Tests of a diverging replay block `SIGSEGV` around `RDTSC`

`--replication auto` now logs `RDTSC`, so it no longer makes a replay diverge. The scenarios `timestamp_counter` (`restart_test.cpp`) and `timestamp` (`move_test.py`)
read the counter while `SIGSEGV` is blocked, which ends the trap. The open finding `failed_rebuild_loses_unsent_pages` uses `RDRAND`. Faults and assertions are unchanged.

A model that did not write these changes has read them, and found them as strict. The logging was then [reverted](../bugs/timestamp-trap-crashes.md), so the two scenarios have their earlier form again.
