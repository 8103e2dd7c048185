# `stop_or_fallback_hides_lost_output` waits for step 3

The script keeps the output's disk full for 3 s, in which the job is meant to print steps 2 and 3. Under a load of 200 on 32 cores, 2 of 7 runs were
still in step 1 then. They lost nothing, and the fallback repeated the later steps, as it may. The script reported that repetition as lost lines.

The program now creates a file after each line, and the 3 s begin once it has printed step 3. The faults and the checks are unchanged.
