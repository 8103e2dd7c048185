#!/bin/bash
# Node 1 crashes while rank 1 holds a flock that it frees inside a split barrier. `run.sh control` frees it before the
# arrival, and `run.sh no_failure` kills no node.
source "$(dirname "$0")/../support/common.sh"
is_split=1; [[ $mode == control ]] && is_split=0
build_program "$source_directory/program.c"
job_timeout_seconds=22 start_job job.log --nodes 3 -- ./program "$is_split"
wait_until 15 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: rank 1 did not take the flock"; }
[[ $mode == no_failure ]] || kill_node 1
wait_for_job
cat job.log
# The other ranks take the interrupted flock too, so a restart that holds it is unverified.
((job_status == 1)) && grep -q "has finished, but the result of rank 1 .*interrupted a file lock" job.log && job_status=0
((job_status == 0)) && sort records.txt | cmp - <(seq 0 2) && finish_test 0 "PASS: the job finished"
finish_test 1 "BUG: status $job_status, with $(wc -l <records.txt) of 3 records"
