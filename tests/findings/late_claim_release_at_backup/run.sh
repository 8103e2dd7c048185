#!/bin/bash
# Two of eight ranks fill a table and claim its pages. The link between the barrier's root and the
# backup of shard 5 drops packets for 1 s meanwhile. Two barriers later, node 5 is killed. The
# control drops no packets, and kills the same node.
source "$(dirname "$0")/../support/common.sh"
require_commands nft ss
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=${LOSS_SECONDS:-1}
[ "$mode" = control ] && loss_seconds=0
finished_count=0
for attempt in 1 2 3; do
  run_python run_job.py "$loss_seconds" "${KILLS_NODE:-1}" >output 2>&1
  cat output
  if grep -q '^MISMATCH' output; then
    finish_test 1 "BUG: committed pages are lost with one node, after $loss_seconds s of packet loss between nodes 0 and 6"
  fi
  grep -q '^finished' output && grep -q '^exit status 0' output && finished_count=$((finished_count + 1))
done
[ "$finished_count" = 0 ] && finish_test 2 "NOT REACHED: no job reached its check"
finish_test 0 "PASS: every rank read the whole table in $finished_count jobs"
