#!/bin/bash
# The bulk lanes to two of six nodes stall for 0.5 s, while a barrier frees a region and rank 3 has
# a read-ahead in flight. Rank 3 then takes a lock, and reads a word that was written before the
# barrier. No node fails. The control drops no packets.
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
    finish_test 1 "BUG: a write before the barrier is invisible after it, after the bulk lanes stalled for $loss_seconds s"
  fi
  grep -q '^finished' output && grep -q '^exit status 0' output && finished_count=$((finished_count + 1))
done
[ "$finished_count" = 0 ] && finish_test 2 "NOT REACHED: no job reached its check"
finish_test 0 "PASS: every read was correct in $finished_count jobs"
