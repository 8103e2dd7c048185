#!/bin/bash
# Rank 1's worker is killed while it holds a flock for which rank 2 waits, so one increment is lost. 60 steps later, rank 0's
# worker is killed, which only begins another epoch. The control has 2 steps instead.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
step_count=60
[[ $mode != control ]] || step_count=2
wait_for_line() { wait_until 20 grep -q "$1" job.log || { cat job.log; finish_test 2 "NOT REACHED: no line has '$1'"; }; }
get_process_id() { grep -lsxz "TIDEMARK_RANK=$1" /proc/[0-9]*/environ | cut -d / -f 3; }
touch pause.1 pause.2
start_job job.log --nodes 3 -- ./program $step_count
wait_for_line 'rank 1 waits for pause.1'
wait_until 20 grep -q -- "-> FLOCK .* $(get_process_id 2) " /proc/locks || finish_test 2 "NOT REACHED: rank 2 does not wait for the flock"
kill -KILL "$(get_process_id 1)"
wait_for_line 'rank 2 has incremented'
rm pause.1
for rank in 0 1 2; do wait_for_line "rank $rank waits for pause.2"; done
kill -KILL "$(get_process_id 0)"
wait_for_line 'the worker of rank 0 failed'
rm pause.2
wait_for_job
cut -c 1-250 job.log
((job_status == 0)) && [[ $(<counter.txt) == 2 ]] && finish_test 0 "PASS: the counter is 2"
((job_status == 1)) && grep -q "is unverified" job.log && finish_test 0 "PASS: the job is unverified"
finish_test 1 "BUG: status $job_status, and the counter is $(<counter.txt) instead of 2"
