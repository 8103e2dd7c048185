#!/bin/bash
# In a job without a launcher, rank 1 has an incomplete line at a snapshot. Its worker is then killed, and its successor
# prints further lines. The job stops, and is resumed. The control kills no worker.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
(umask 077 && head -c 32 /dev/urandom | base64 >secret)

# Usage: start_nodes [OPTION...]
start_nodes() {
  for index in 0 1 2; do
    timeout -k 10 90 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index --secret-file secret \
      --run-directory run --snapshot-directory snapshots "$@" -- ./program >/dev/null 2>>job.log </dev/null &
    process_ids+=($!)
  done
}

# Usage: collect_output EXPECTED_STATUS
collect_output() {
  while ((${#process_ids[@]} != 0)); do
    wait_for_job
    ((job_status == $1)) || { cat job.log; finish_test 1 "BUG: a node has exited with $job_status instead of $1"; }
  done
  tidemark output --run-directory run >>output
  echo "tidemark output has exited with $?"
}

# Usage: get_rank_field NAME
get_rank_field() {
  tidemark status --json --run-directory run | python3 -c "import json, sys; print(json.load(sys.stdin)['ranks'][1]['$1'])"
}

start_nodes
wait_until 40 test -e printed_first_block || { cat job.log; finish_test 2 "NOT REACHED: rank 1 has not printed"; }
[[ -n $(take_snapshot) ]] || finish_test 2 "NOT REACHED: the snapshot has failed"
if [[ $mode != control ]]; then
  kill -KILL "$(get_rank_field process_id)"
  wait_until 20 grep 'the worker of rank 1 failed' job.log || finish_test 2 "NOT REACHED: the worker has not failed"
fi
touch print
wait_until 40 test -e printed_second_block && wait_until 20 grep 'line 4' run/tidemark-output/rank-1.out ||
  { cat job.log; finish_test 2 "NOT REACHED: the second block has not been stored"; }
timeout 30 tidemark snapshot --stop --run-directory run || finish_test 2 "NOT REACHED: the stop has failed"
collect_output 75
touch finish
start_nodes --resume snapshots
collect_output 0
cut -c 1-200 job.log
printf 'line %d\n' 1 2 3 4 5 | diff - output || finish_test 1 "BUG: the statuses are 75 and 0, but stored lines are lost"
finish_test 0 "PASS: each line appears once"
