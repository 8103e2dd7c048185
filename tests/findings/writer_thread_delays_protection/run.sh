#!/bin/bash
# A second thread writes a file during barriers. The rank's node is killed 200 barriers after that thread has ended.
# `run.sh control` kills it too, but each write ends before the next barrier.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

CONTINUE_PATH=continue start_job job.log --nodes 3 -- ./program "$mode"
wait_until 50 grep -q '^ready' job.log || finish_test 2 "NOT REACHED: the job did not reach the marker"
kill_node 1
touch continue
wait_for_job
grep 'is lost' job.log
((job_status == 0)) || finish_test 1 "BUG: the rank was still unprotected 200 commits after its thread's last output"
finish_test 0 "PASS: the rank has continued"
