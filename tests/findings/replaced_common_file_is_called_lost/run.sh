#!/bin/bash
# Each host's common directory has the result of an earlier job. Rank 1 has replaced it when its host is lost. In the case
# "changed", another program has rewritten the other hosts' files by then, and they must stay. In the case "git", a wrapper
# has run `git status` in that directory too. In the control, no host has an earlier result or a repository.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/parallel_cases.sh"
require_commands git
build_program "$source_directory/../closed_local_output_is_lost/program.c"

check_case() {
  local index command=(../program)
  if [[ $mode != control ]]; then
    mkdir template && echo 'depth 1' >template/result
    if [[ $1 == git ]]; then
      (cd template && seq 3 >input && git init -q && git add input) || finish_test 2 "NOT REACHED: no repository"
      command=(sh -c 'git -C local status >/dev/null && exec ../program')
    fi
    for index in 0 1 2; do cp -r template/. disk-$index; done
  fi
  start_hosts --common-directory "$PWD/local" -- "${command[@]}"
  wait_until_healthy 3
  wait_until 60 grep -q 'depth 3' disk-1/result || finish_test 2 "NOT REACHED: no output"
  [[ $1 == changed ]] && echo 'depth 2' | tee disk-0/result disk-2/result
  destroy_host 1
  touch stop
  wait_for_hosts
  cut -c 1-300 job.log
  if [[ $1 == changed ]]; then
    grep -qs 'depth 3' disk-*/result && finish_test 1 "BUG: the job has overwritten another program's file"
    ((job_status == 1)) && grep -q 'unverified.*local/result' job.log && finish_test 0 "PASS: the job names the output"
    finish_test 1 "BUG: the job has ended with $job_status"
  fi
  ((job_status == 0)) && grep -qs 'depth 3' disk-*/result && finish_test 0 "PASS: the output exists"
  finish_test 1 "BUG: the job has ended with $job_status, or lacks the output"
}

run_parallel_cases check_case unchanged changed git
