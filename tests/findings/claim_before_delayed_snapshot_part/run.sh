#!/bin/bash
# A snapshot starts at barrier 2 while the link between nodes 1 and 4 drops packets for 0.4 s. The
# next phase increments a counter once, and a job that resumes from the snapshot repeats that phase.
# The control drops no packets.
source "$(dirname "$0")/../support/common.sh"
require_commands nft ss
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=0.4
[ "$mode" = control ] && loss_seconds=0
resumed_count=0
for attempt in 1 2 3 4; do
  run_python run_job.py "$loss_seconds" >output 2>&1
  cat output
  grep -q '^from barrier 2:' output || continue
  if ! grep -q '^from barrier 2: the counter is 1$' output; then
    finish_test 1 "BUG: the snapshot of barrier 2 has a write that follows that barrier"
  fi
  resumed_count=$((resumed_count + 1))
done
[ "$resumed_count" = 0 ] && finish_test 2 "NOT REACHED: no job resumed from barrier 2"
finish_test 0 "PASS: the counter is 1 in $resumed_count resumed jobs"
