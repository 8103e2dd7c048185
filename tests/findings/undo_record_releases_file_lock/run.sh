#!/bin/bash
# Two processes each add 1 to 100 counters in a file, under an fcntl lock. No process fails. In the first job they are
# a rank and another program, and in the second two ranks.
# The control has the same options, but takes no snapshot, so that its ranks write no undo records.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"

# Usage: run_job DIRECTORY [all-ranks]. Adds to errors.
run_job() {
  mkdir "$work_directory/$1" && cd "$work_directory/$1" && printf %0100d 0 >counters
  start_job job.log --nodes 2 --workers 2 --snapshot-directory snapshots -- ../program "${@:2}"
  wait_until 30 grep -qx started job.log || { cat job.log; finish_test 2 "NOT REACHED: the job has not started"; }
  [[ $mode == control || -n $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no snapshot"
  touch stop
  wait_until 30 grep -qx locked job.log || { cat job.log; finish_test 2 "NOT REACHED: no rank has the lock"; }
  (($# > 1)) || { python3 "$source_directory/increment.py" & }
  wait_until 30 grep -q -- "-> POSIX .*:$(stat -c %i counters) " /proc/locks ||
    finish_test 2 "NOT REACHED: no process waits for the lock"
  touch continue
  wait_for_job
  wait
  cat job.log
  local lost_count=$(tr -d 2 <counters | wc -c)
  ((job_status == 0 && lost_count == 0)) || errors+=" $1: $lost_count of 100 counters are not 2, with status $job_status;"
}

errors=
run_job other-program
run_job two-ranks all-ranks
[[ -z $errors ]] || finish_test 1 "BUG:$errors"
finish_test 0 "PASS: all counters are 2"
