# `stop_during_replay_repeats_output` waits for conditions instead of 1.5 s

The script must stop the job at barrier 30, while rank 2 replays. It let the other ranks arrive 1.5 s after the crash and the request. Under load,
3 of 8 runs stopped at barrier 31 and ended as not reached: the request or the recovery had taken longer.

It now waits until the job has the request and has recovered. The program, the faults and the checks are unchanged. It still shows the bug on the
previous release, in 3 of 3 runs.
