#!/bin/bash
# A scenario job starts from the snapshot of a base job with --resume alone. The base job continues in its own directory.
# The scenario then loses every copy of a shard, and falls back. `run.sh control` does not continue the base job.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
options=(--nodes 5 --restart phases)

# Runs the base job with a rate of 1, and stops it after step $1. Usage: run_base_job STEP OPTION...
run_base_job() {
  timeout -k 10 40 tidemark run "${options[@]}" --run-directory base-run --snapshot-directory base "${@:2}" \
    -- ./program 1 $(($1 - 1)) 1000 "continue-$1" >base.log 2>&1 </dev/null &
  local job_id=$!
  wait_until 20 grep -q paused base.log || finish_test 2 "NOT REACHED: the base job has not started"
  tidemark snapshot --stop --run-directory base-run &
  wait_until 10 is_stop_requested || finish_test 2 "NOT REACHED: no stop is requested"
  touch "continue-$1"
  wait $! && ! wait $job_id && compgen -G "base/barrier-$1-*.manifest" >/dev/null ||
    finish_test 2 "NOT REACHED: no snapshot of barrier $1"
  rm base.log
}
is_stop_requested() { tidemark status --json --run-directory base-run | grep -q '"is_stop_requested":true'; }

run_base_job 10
# 10 steps at the rate 1 and 20 steps at the rate 100.
expected_line="level 2010"
start_job job.log "${options[@]}" --resume base --unavailable-timeout 2 -- ./program 100 25 30 continue
wait_until 20 grep -q paused job.log || finish_test 2 "NOT REACHED: the scenario has not started"
[ "$mode" = control ] || run_base_job 20 --resume base

kill -STOP -- "-$(cat run/node-0.pid)" "-$(cat run/node-1.pid)"
kill -KILL -- "-$(cat run/node-0.pid)" "-$(cat run/node-1.pid)"
touch continue
wait_for_job
sort -u job.log | cut -c 1-250
grep -q 'every copy of shard\|no copy of shard' job.log || finish_test 2 "NOT REACHED: no shard was lost"
((job_status != 0)) && [ "$mode" != control ] && finish_test 0 "PASS: the job has ended with status $job_status"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with status $job_status"
grep -qx "$expected_line" job.log || finish_test 1 "BUG: status 0 with '$(grep ^level job.log)' instead of '$expected_line'"
finish_test 0 "PASS: $expected_line"
