#!/bin/bash
# A user runs a program that belongs to another user, and that has mode 0711. One node crashes.
# In the control, the program is readable.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/grid_steps.c"
[[ $mode == control ]] || chmod 711 program
chown 1500 "$work_directory"
timeout -k 10 60 setpriv --reuid 1500 --regid 1500 --clear-groups \
  tidemark run --nodes 3 --run-directory run -- ./program 60 50000 1000000 >job.log 2>&1 </dev/null &
process_ids+=($!)
wait_until 30 grep -q '^STEP 10$' job.log || { cat job.log; finish_test 2 "NOT REACHED: the job has not started"; }
kill_node 1
wait_for_job
grep -v '^STEP' job.log
((job_status == 0)) && grep -q '^DONE$' job.log || finish_test 1 "BUG: one crash has ended the job with $job_status"
finish_test 0 "PASS: the job has survived the crash"
