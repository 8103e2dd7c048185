#!/bin/bash
# Node 1 crashes while rank 1 holds a flock and, inside it, a lock. `run.sh control` takes the flock inside the lock.
source "$(dirname "$0")/../support/common.sh"
is_flock_outer=1; [[ $mode == control ]] && is_flock_outer=0
build_program "$source_directory/program.c"
job_timeout_seconds=25 start_job job.log --nodes 3 -- ./program "$is_flock_outer"
wait_until 15 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: rank 1 did not take the locks"; }
sleep 0.5
kill_node 1
wait_for_job
cat job.log
((job_status == 0)) && cmp records.txt <(seq 12) && finish_test 0 "PASS: the job survived the failure"
finish_test 1 "BUG: status $job_status, with $(wc -l <records.txt) of 12 records"
