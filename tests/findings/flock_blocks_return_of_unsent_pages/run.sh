#!/bin/bash
# Node 1 crashes while rank 1 holds a flock after a release. `run.sh control` has --replication diffs instead of auto.
source "$(dirname "$0")/../support/common.sh"
replication=auto; [[ $mode == control ]] && replication=diffs
build_program "$source_directory/program.c"
job_timeout_seconds=100 start_job job.log --nodes 3 --replication "$replication" -- ./program
wait_until 60 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: rank 1 did not take the flock"; }
sleep 0.8
kill_node 1
wait_for_job
cat job.log
# The other ranks take the interrupted flock too, so the result is unverified in both modes.
((job_status == 1)) && grep -q "has finished, but the result of rank 1 .*interrupted a file lock" job.log && job_status=0
((job_status == 0)) && cmp <(sort records.txt) <(seq 3) && finish_test 0 "PASS: the job finished"
finish_test 1 "BUG: status $job_status, with $(wc -l <records.txt) of 3 records"
