#!/bin/bash
# A second thread starts a subprocess at the beginning of a checkpoint. In the control it does so earlier.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

export CONTINUE_PATH=$work_directory/continue
start_job job.log --nodes 3 --workers 3 -- ./program
wait_until 40 grep -qx ready job.log || { cat job.log; finish_test 2 "NOT REACHED: the barrier has not ended"; }
tidemark status --json --run-directory run >status.json || finish_test 2 "NOT REACHED: the job has no status"
touch continue
wait_for_job
cat job.log
[ $job_status = 0 ] || finish_test 2 "NOT REACHED: the job ended with status $job_status"
grep -q '"is_protected": *false' status.json || finish_test 1 "BUG: a rank with a running subprocess counts as protected"
finish_test 0 "PASS: the rank is unprotected while its subprocess runs"
