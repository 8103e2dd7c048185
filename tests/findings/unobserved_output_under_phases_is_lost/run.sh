#!/bin/bash
# Under --restart phases, rank 1 has left a link or a subprocess's output on its host's own disk when that host is lost.
# In the control, the program removes the output again.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/parallel_cases.sh"
build_program "$source_directory/program.c"

check_method() {
  [[ $mode == control ]] && touch remove
  run_job_with_lost_host 1 --restart phases -- ../program "$1"
  if [[ $mode == control || $1 == setup ]]; then
    ((job_status == 0)) || finish_test 1 "BUG: no output is lost, but the job has ended with $job_status"
    finish_test 0 "PASS: the job is exact"
  fi
  ((job_status == 1)) && grep -q 'unverified.*local/result' job.log && finish_test 0 "PASS: the job names the output"
  ((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
  finish_test 1 "BUG: the output is lost, with status 0"
}

run_parallel_cases check_method system pipe symlink setup
