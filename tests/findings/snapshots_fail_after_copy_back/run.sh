#!/bin/bash
# A job resumes from "archive" and writes to "scratch", whose files are then copied to "archive".
# The next job resumes from "archive" and writes there. The control empties "archive" before the copy.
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
  ((job_status == 0)) || finish_test 2 "NOT REACHED: a job ended with status $job_status"
}
run_with_snapshot --snapshot-directory archive
run_with_snapshot --resume archive --snapshot-directory scratch
[[ -n $barrier_count ]] || finish_test 2 "NOT REACHED: no snapshot in scratch"
[[ $mode != control ]] || rm archive/*
cp scratch/* archive
run_with_snapshot --resume archive --snapshot-directory archive
cut -c 1-250 job.log
[[ -n $barrier_count ]] || finish_test 1 "BUG: the resumed job cannot write a snapshot"
finish_test 0 "PASS: the resumed job wrote the snapshot of barrier $barrier_count"
