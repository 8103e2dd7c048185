#!/bin/bash
# A wrapped rank's node is killed between system("true") and its next commit. The control omits the wrapper.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
command=(env ./program)
[[ $mode != control ]] || command=(./program)
start_job job.log --nodes 3 -- "${command[@]}"
wait_until 30 grep -qx waiting job.log || finish_test 2 "NOT REACHED: the job did not start"
kill_node 1
touch continue
wait_for_job
cat job.log
((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status"
finish_test 0 "PASS: the rank continued"
