#!/bin/bash
# Ranks 2 and 3 have written parts of one file on their host's disk when that host is lost. In the case "exited", rank 3 has
# ended before, so only rank 2 leaves the host. In the case "final", both wait in their last barrier. In the control, and
# in the case "separate", each rank has its own file.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/parallel_cases.sh"
build_program "$source_directory/program.c"

check_case() {
  local second_path=local/result waiting_rank=2 activity=exited path
  [[ $mode == control || $1 == separate ]] && second_path=local/second
  [[ $1 == final ]] && waiting_rank=0 activity=barrier
  start_hosts --workers 6 -- ../program $second_path $waiting_rank
  wait_until_healthy 3
  wait_until 60 grep -q 'depth 2' disk-1/result && wait_until 60 grep -q 'depth 3' disk-1/${second_path#local/} &&
    wait_until 60 has_rank_count $activity 5 ||
    { tidemark status --run-directory run; finish_test 2 "NOT REACHED: the ranks still run"; }
  destroy_host 1
  touch stop
  wait_for_hosts
  cut -c 1-300 job.log
  if [[ $second_path == local/second ]]; then
    ((job_status == 0)) && grep -qs 'depth 2' disk-*/result && finish_test 0 "PASS: the output exists"
    finish_test 1 "BUG: the job has ended with $job_status, or lacks the output of rank 2"
  fi
  ((job_status == 1)) && grep -q 'unverified.*local/result' job.log && finish_test 0 "PASS: the job names the output"
  ((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
  for path in disk-*/result; do
    printf 'depth 2\ndepth 3\n' | cmp -s - "$path" || finish_test 1 "BUG: status 0, and $path lacks a rank's bytes"
  done
  finish_test 0 "PASS: the output is complete"
}

run_parallel_cases check_case exited final separate
