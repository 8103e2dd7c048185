#!/bin/bash
# `tidemark snapshot` must return once the snapshot that it has requested is durable. The trigger is
# a short step (0.2 ms). `run.sh control` uses steps of 500 ms.
source "$(dirname "$0")/../support/common.sh"
step_us=200; round_limit=100
[[ ${1:-} == control ]] && { step_us=500000; round_limit=5; }
compile_program cc -O2 "$source_directory/steps.c" -o steps
for ((round = 1; round <= round_limit && SECONDS < 110; ++round)); do
  rm -rf run snapshots started
  tidemark run --nodes 8 --run-directory run --snapshot-directory snapshots -- ./steps $step_us </dev/null 2>job.log &
  job_id=$!
  until [[ -e started ]]; do
    ((SECONDS < 140)) || finish_test 2 "NOT REACHED: the job did not start"
    sleep 0.1
  done
  # Each of the three polling nodes has a first request.
  for request in 1 2 3; do
    previous_count=$(grep -c 'wrote the snapshot' job.log)
    tidemark snapshot --run-directory run >request.log 2>&1 &
    request_id=$!
    durable_time=
    while kill -0 $request_id 2>/dev/null; do
      ((SECONDS < 170)) || finish_test 2 "NOT REACHED: no snapshot was written"
      if [[ -z $durable_time ]] && (($(grep -c 'wrote the snapshot' job.log) > previous_count)); then
        durable_time=$SECONDS
      fi
      if [[ -n $durable_time ]] && ((SECONDS > durable_time + 15)); then
        tail -1 job.log; tidemark status --run-directory run | grep -E '^(progress|epoch|snapshot)'
        finish_test 1 "BUG: job $round, request $request: the snapshot has been durable for 15 s, and tidemark snapshot still waits"
      fi
      sleep 0.05
    done
    wait $request_id || { cat request.log; finish_test 2 "NOT REACHED: a request failed"; }
  done
  kill $job_id; wait $job_id
done
finish_test 0 "PASS: all requests to $((round - 1)) jobs have returned"
