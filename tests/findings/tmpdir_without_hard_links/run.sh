#!/bin/bash
# TMPDIR of a job on one host is on a file system without hard links. In the control it is on an ordinary one.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/faulty_disk.sh"
build_program "$support_directory/counter_steps.c"
export TMPDIR=$PWD/disk
[[ $mode != control ]] || TMPDIR=$PWD/backing
start_job job.log --nodes 3 --checkpoint-directory . -- ./program
wait_until 40 grep "step 10" job.log || finish_test 1 "BUG: the job did not start: $(cat job.log)"
kill_node 0
touch continue
wait_for_job
((job_status == 0)) || finish_test 1 "BUG: the job has status $job_status: $(cat job.log)"
finish_test 0 "PASS: the job survived a crash"
