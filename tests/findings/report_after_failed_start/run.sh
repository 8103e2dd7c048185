#!/bin/bash
# A job fails at its start because its port is in use. --report must be JSON with exit_status 1.
# `run.sh control` lets the job fail through its program instead.
source "$(dirname "$0")/../support/common.sh"
compile_program cc "$source_directory/empty.c" -o empty
port=$((20000 + RANDOM % 10000))
run_job() { timeout 40 tidemark run --nodes 1 --replicas 1 --port $port --report run.json -- "$1" </dev/null; }
run_node() { timeout 40 tidemark node --hosts 127.0.0.1 --node-index 0 --replicas 1 --port $port --report node.json -- "$1" </dev/null; }
run_job ./empty && run_node ./empty || finish_test 2 "NOT REACHED: the first jobs failed"
program=false
if [[ ${1:-} != control ]]; then
  program=./empty
  tidemark run --nodes 1 --replicas 1 --port $port --run-directory holder -- sleep 50 </dev/null 2>/dev/null &
  holder_id=$!
  until [[ -e holder/node-0.pid ]] || ((SECONDS > 60)); do sleep 0.1; done
fi
run_job $program; run_status=$?
run_node $program; node_status=$?
((run_status == 1 && node_status == 1)) || finish_test 2 "NOT REACHED: statuses $run_status and $node_status"
for report in run.json node.json; do
  echo "$report: $(wc -c <$report) bytes, $(grep '^  "exit_status"' $report)"
  grep -q '^  "exit_status": 1,' $report || is_wrong=1
done
[[ -z ${is_wrong:-} ]] && finish_test 0 "PASS: both reports have exit_status 1"
finish_test 1 "BUG: the report of a failed job is empty, or is the previous job's"
