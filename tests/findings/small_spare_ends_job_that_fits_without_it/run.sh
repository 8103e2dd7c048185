#!/bin/bash
# The spare has less memory than the other nodes, which could hold the job without it.
# Case 1: three nodes and --replicas 3, and one crash. Case 2: five nodes, and three crashes with a
# complete recovery after each. The control has no spare.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/grid_steps.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
[[ $mode == control ]] && spare_count=0 || spare_count=1

# Usage: run_job NODE_COUNT REPLICA_COUNT SPARE_LIMIT CRASH_COUNT. Each shard has 48 MiB.
run_job() {
  local hosts index memory_limit node_ids=()
  mkdir "job-$1" && cd "job-$1"
  hosts=$(printf '127.0.0.1,%.0s' $(seq $(($1 + spare_count))))
  for ((index = 0; index < $1 + spare_count; ++index)); do
    ((index < $1)) && memory_limit=2G || memory_limit=$3
    timeout 80 tidemark node --hosts "${hosts%,}" --spares "$spare_count" --replicas "$2" --node-index "$index" \
      --memory-limit "$memory_limit" --run-directory run -- ../program 30 100000 $(($1 * 48 << 20)) </dev/null >>job.log 2>&1 &
    node_ids+=($!)
  done
  for ((index = 1; index <= $4; ++index)); do
    wait_until 50 grep -q "^STEP $((8 * index))\$" job.log || { cat job.log; finish_test 2 "NOT REACHED: no progress"; }
    kill -KILL "$(cat "run/node-$index.pid")"
  done
  wait "${node_ids[0]}"
  statuses+=($?)
  wait
  grep -v '^STEP' job.log | cut -c1-200
  cd ..
}

statuses=()
run_job 3 3 100M 1
run_job 5 2 100M 3
[[ ${statuses[*]} == "0 0" ]] && finish_test 0 "PASS: both jobs have finished"
finish_test 1 "BUG: the statuses of the two jobs are ${statuses[*]}"
