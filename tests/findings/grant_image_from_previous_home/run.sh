#!/bin/bash
# The link between the barrier's root and a page's home drops packets for 0.8 s, while a timed
# acquire expires and a barrier moves that page. No node fails. The control drops no packets.
source "$(dirname "$0")/../support/common.sh"
require_commands nft ss
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=${LOSS_SECONDS:-0.8}
[ "$mode" = control ] && loss_seconds=0
finished_count=0
for attempt in 1 2 3; do
  run_python run_job.py "$loss_seconds" >output 2>&1
  cat output
  if grep -q '^MISMATCH' output; then
    finish_test 1 "BUG: committed increments were lost, after $loss_seconds s of packet loss between nodes 0 and 5"
  fi
  grep -q '^finished' output && grep -q '^exit status 0' output && finished_count=$((finished_count + 1))
done
[ "$finished_count" = 0 ] && finish_test 2 "NOT REACHED: no job reached its check"
finish_test 0 "PASS: the counter was correct in $finished_count jobs"
