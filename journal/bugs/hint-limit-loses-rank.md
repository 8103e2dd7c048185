# The call log drops timed acquires beyond its limit

Finding: `timed_acquires_exceed_call_log`, by a tester of the core (a model). It is open, and its FINDING.md has the symptom and the cause.

Timed acquires are now exempt from the limit, because the input log has a record of each anyway. Test: `timed_acquires_are_all_logged`.

Clock readings are not. Without the limit, a loop that polls a clock would fill the log, and unprotect a rank that replays correctly now.
Ending the protection at the next output has the same cost.
