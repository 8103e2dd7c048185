#!/bin/bash
# Rank 1 has left an output on a lost host, and the job resumes in main from a later snapshot: with a common directory,
# with --restart phases, and from the barrier at which the rank had arrived before the failure. In the case "unresumed"
# the job runs to its end instead, and must be exact. In the control, another host is lost.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/parallel_cases.sh"
build_program "$source_directory/program.c"

check_case() {
  local options=(--snapshot-directory snapshots) lost_index=1
  [[ $1 == common ]] && options+=(--common-directory "$PWD/local")
  [[ $1 == phases ]] && options+=(--restart phases)
  [[ $mode == control ]] && lost_index=2
  start_hosts "${options[@]}" -- ../program
  wait_until_healthy 3
  wait_until 60 test -e written || finish_test 2 "NOT REACHED: no output"
  if [[ $1 == arrived ]]; then
    touch hold
    wait_until 60 test -e held && wait_until 60 has_rank_count barrier 2 ||
      { tidemark status --run-directory run; finish_test 2 "NOT REACHED: the ranks do not wait"; }
  fi
  destroy_host $lost_index
  wait_until_healthy 2
  if [[ $1 != unresumed ]]; then
    timeout 60 tidemark snapshot --stop --run-directory run &
    local command_id=$!
    # A request that misses this barrier gets a later one, with the same verdict.
    [[ $1 == arrived ]] && sleep 1 && rm hold
    wait $command_id || { cat job.log; finish_test 2 "NOT REACHED: no snapshot"; }
    wait_for_hosts
    start_hosts "${options[@]}" --resume snapshots -- ../program
  fi
  touch stop
  wait_for_hosts
  cut -c 1-300 job.log
  ((job_status == 0)) && grep -qs 'depth 3' disk-*/result && finish_test 0 "PASS: the output exists"
  [[ $1 == unresumed || $mode == control ]] && finish_test 1 "BUG: the job has ended with $job_status, or lacks the output"
  ((job_status == 1)) && grep -q 'unverified.*local/result' job.log && finish_test 0 "PASS: the job names the lost output"
  ((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
  finish_test 1 "BUG: status 0, and no host has the output"
}

run_parallel_cases check_case common phases arrived unresumed
