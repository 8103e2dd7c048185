# The call log drops timed acquires beyond its limit

Finding: `timed_acquires_exceed_call_log`, by a tester of the core (a model). It is open, and its FINDING.md has the symptom and the cause.

No fix was built. Without the limit, a loop that polls a clock would fill the log, and unprotect a rank that replays correctly now.
Ending the protection at the next output has the same cost. A count of consecutive timeouts for each lock would keep both.
