#!/bin/bash
# Node 0 of four is paused until it is evicted, and wakes. While it waits to rejoin, the job is
# healthy, so `tidemark status` and `tidemark snapshot` must work. `run.sh control` pauses node 1.
source "$(dirname "$0")/../support/common.sh"
paused_node=0; [[ ${1:-} == control ]] && paused_node=1
compile_program cc -O2 "$source_directory/steps.c" -o steps
tidemark run --nodes 4 --run-directory run --snapshot-directory snapshots -- ./steps </dev/null 2>job.log &
job_id=$!
health_deadline_seconds=150
request_count=0 wrong_status_count=0 failed_snapshot_count=0
for ((round = 1; round <= 4 && SECONDS < 110; ++round)); do
  wait_until_healthy 4
  join_count=$(grep -c joined job.log)
  kill -STOP -- -"$(<run/node-$paused_node.pid)"
  wait_until_healthy 3
  kill -CONT -- -"$(<run/node-$paused_node.pid)"
  while (($(grep -c joined job.log) == join_count && SECONDS < 140)); do
    ((++request_count))
    tidemark status --run-directory run | grep 'not formed' && ((++wrong_status_count))
    timeout 20 tidemark snapshot --run-directory run >/dev/null || ((++failed_snapshot_count))
  done
done
echo "of $request_count requests each, $wrong_status_count statuses were wrong and $failed_snapshot_count snapshots were refused"
((wrong_status_count + failed_snapshot_count == 0)) && finish_test 0 "PASS: the members have answered"
finish_test 1 "BUG: a running job is reported as not formed"
