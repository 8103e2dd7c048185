#!/bin/bash
# With --snapshot-interval 20, node 2 is killed 17 s after the first snapshot. `run.sh control`
# kills nothing.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
job_timeout_seconds=120 start_job job.log --nodes 3 --snapshot-directory snapshots --snapshot-interval 20 -- ./program
has_snapshots() { (($(grep -c 'wrote the snapshot' job.log) >= $1)); }
wait_until 40 has_snapshots 1 || { cat job.log; finish_test 2 "NOT REACHED: no snapshot"; }
first_time=$SECONDS
sleep 17
[[ $mode == control ]] || kill_node 2
wait_until 60 has_snapshots 2
gap_seconds=$((SECONDS - first_time))
((gap_seconds < 30)) && finish_test 0 "PASS: the next snapshot followed after $gap_seconds s"
finish_test 1 "BUG: the next snapshot followed after $gap_seconds s instead of 20 s"
