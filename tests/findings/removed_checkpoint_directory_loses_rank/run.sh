#!/bin/bash
# The checkpoint directory, which looks empty, is removed while all ranks are protected. Then a node crashes.
# The control keeps the directory.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$support_directory/grid_steps.c" -o worker
mkdir checkpoints
start_job job.log --nodes 3 --workers 3 --checkpoint-directory checkpoints -- ./worker 30 200000 4096
wait_until 40 grep -qx 'STEP 8' job.log || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
[[ $mode == control ]] || rmdir checkpoints || finish_test 2 "NOT REACHED: the directory is not empty"
grep 'not protected' job.log && finish_test 2 "NOT REACHED: a rank is not protected"
kill_node 1
wait_for_job
grep -v STEP job.log | cut -c 1-250
((job_status == 0)) || finish_test 1 "BUG: one crash has ended the job with status $job_status"
finish_test 0 "PASS: the job has finished"
