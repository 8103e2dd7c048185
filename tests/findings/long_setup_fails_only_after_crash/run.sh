#!/bin/bash
# Every rank of a restartable program needs longer than --start-timeout before tdm_init_worker.
# The job starts, and one node is killed later. In the control, the timeout exceeds the setup.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
health_deadline_seconds=70
[[ $mode == control ]] && timeout_seconds=20 || timeout_seconds=4
failed_modes=()
for restart_mode in auto phases; do
  rm -f stop
  start_job job.log --nodes 3 --restart $restart_mode --start-timeout $timeout_seconds -- sh -c 'sleep 7; exec ./program'
  wait_until_healthy 3
  kill_node 1
  touch stop
  wait_for_job
  cat job.log
  ((job_status == 0)) || failed_modes+=("$restart_mode")
done
((${#failed_modes[@]} == 0)) && finish_test 0 "PASS: both jobs survived the crash"
finish_test 1 "BUG: one crash ended a healthy job, with --restart ${failed_modes[*]}"
