#!/bin/bash
# The node of rank 1 is killed before tdm_init_worker, with a buffered line for a log to which the other ranks have appended.
# The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
start_job job.log --nodes 3 -- ./program
wait_until 30 grep -q 'rank 1 waits' job.log || finish_test 2 "NOT REACHED: the job did not start"
wait_until 30 tidemark status --run-directory run || finish_test 2 "NOT REACHED: the nodes do not answer"
touch opened
wait_until 30 test -s runs.log || finish_test 2 "NOT REACHED: no other rank has appended"
[[ $mode == control ]] || kill_node 1
touch continue
wait_for_job
cat job.log
[[ $(sort runs.log | xargs) == 'rank 0 rank 1 rank 2' && $job_status == 0 ]] ||
  finish_test 1 "BUG: $(wc -l <runs.log) of 3 lines, with status $job_status"
finish_test 0 "PASS: each line appears once, with status 0"
