#!/bin/bash
# The link between the barrier's root and the backup of shard 1 drops packets for 0.5 s while a
# barrier completes. In the next step a third rank takes a lock whose token is on that backup's
# node. No node fails. The control drops no packets.
source "$(dirname "$0")/../support/common.sh"
require_commands nft ss
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=${LOSS_SECONDS:-0.5}
[ "$mode" = control ] && loss_seconds=0
finished_count=0
for attempt in 1 2 3; do
  run_python run_job.py "$loss_seconds" >output 2>&1
  cat output
  if grep -q '^MISMATCH' output; then
    finish_test 1 "BUG: a rank read a value that nobody wrote, after $loss_seconds s of packet loss between nodes 0 and 2"
  fi
  grep -q '^finished' output && grep -q '^exit status 0' output && finished_count=$((finished_count + 1))
done
[ "$finished_count" = 0 ] && finish_test 2 "NOT REACHED: no job reached its check"
finish_test 0 "PASS: every read was correct in $finished_count jobs"
