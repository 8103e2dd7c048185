#!/bin/bash
# Four threads of a rank append to a file each, while its node hangs for 0.3 s and then crashes.
# `run.sh control` has the same fault, and one thread.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -fopenmp "$source_directory/program.c" -o program
export CONTINUE_PATH=continue OMP_WAIT_POLICY=passive OMP_NUM_THREADS=4
[ "$mode" = control ] && OMP_NUM_THREADS=1

start_job job.log --nodes 3 -- ./program
wait_until 40 grep -q '^ready' job.log || finish_test 2 "NOT REACHED: the job did not reach the marker"
kill -STOP "$(cat run/node-1.pid)"
touch continue
sleep 0.3
kill_node 1
wait_for_job
record_count=$(cat gauge-* | wc -l)
grep -v epoch job.log
echo "exit status $job_status, $record_count records, expected $OMP_NUM_THREADS"
((job_status != 0)) && grep -q 'rank 1 is lost' job.log && finish_test 0 "PASS: the job has reported the loss"
((job_status == 0 && record_count == OMP_NUM_THREADS)) || finish_test 1 "BUG: the restart has repeated appends"
finish_test 0 "PASS: each append has happened once"
