#!/bin/bash
# A job resumes from "archive" and writes to "scratch", whose files are then copied to "archive".
# The control resumes from "scratch".
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
health_deadline_seconds=60

# Sets barrier_count to that of the job's snapshot.
run_with_snapshot() {
  rm -f stop
  start_job job.log --nodes 2 "$@" -- ./program
  wait_until_healthy 2
  barrier_count=$(take_snapshot)
  touch stop
  wait_for_job
  [[ -n $barrier_count && $job_status == 0 ]] || finish_test 2 "NOT REACHED: no snapshot"
}
run_with_snapshot --snapshot-directory archive
run_with_snapshot --resume archive --snapshot-directory scratch
cp scratch/* archive
if [ "$mode" = control ]; then directory=scratch; else directory=archive; fi
start_job job.log --nodes 2 --resume $directory -- ./program
wait_for_job
cat job.log
grep -q "starting at barrier $barrier_count$" job.log || finish_test 1 "BUG: the newest snapshot of the same computation was not resumed"
finish_test 0 "PASS: the job resumed from barrier $barrier_count"
