#!/bin/bash
# A rank starts a background command with system(), and its node is killed 20 steps later, while
# that command still runs. In the control the command has ended by then.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
command='(while [ ! -e continue ]; do sleep 0.05; done; echo complete >result) &'
[ "$mode" = trigger ] || command='echo complete >result'
start_job job.log --nodes 3 -- ./program "$command"
wait_until 30 grep -q '^step 30' job.log || finish_test 2 "NOT REACHED: the job did not start"
kill_node 1
touch continue
wait_for_job
grep -v '^step' job.log
[[ $job_status == 0 && -e result ]] && finish_test 0 "PASS: the command's result exists"
[[ $mode == trigger && $job_status == 1 ]] && grep -qE 'rank 1 is lost.*(subprocess|child process)' job.log ||
  finish_test 1 "BUG: the command's result is missing, with status $job_status"
finish_test 0 "PASS: the job has named the subprocess as the cause of its failure"
