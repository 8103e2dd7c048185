#!/bin/bash
# The copies of an input in a common directory differ, and rank 3 loses its host before tdm_init_worker. In the control they are equal.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/parallel_cases.sh"
build_program "$source_directory/program.c"

check_copies() {
  for index in 0 2; do echo "$([[ $mode == control || $1 == equal ]] && echo 1 || echo 2)" >disk-$index/input; done
  echo 1 >disk-1/input
  start_hosts --workers 6 --common-directory "$PWD/local" -- ../program "$(<boot-id-1)"
  wait_until 60 grep -qx started job.log || finish_test 2 "NOT REACHED: rank 2 has not started"
  destroy_host 1
  wait_for_hosts
  cut -c 1-300 job.log
  grep -q 'rank 3 starts again' job.log || finish_test 2 "NOT REACHED: rank 3 has had no second start"
  ((job_status == 0)) && grep -qx 'RESULT 1' job.log && finish_test 0 "PASS: the result is that of an undisturbed job"
  [[ $mode != control && $1 != equal ]] && ((job_status == 1)) && grep -q 'rank 3 is unverified.*/local,' job.log &&
    finish_test 0 "PASS: the job names the directory"
  finish_test 1 "BUG: status $job_status with $1 copies"
}

run_parallel_cases check_copies different equal
