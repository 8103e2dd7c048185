#!/bin/bash
# Two of eight ranks write the identifiers of some records and claim their pages. The link between
# the barrier's root and node 6 drops packets for 0.4 s meanwhile, and rank 6 writes the other
# fields of those records inside its split barrier. No node fails. The control drops no packets.
source "$(dirname "$0")/../support/common.sh"
require_commands nft ss
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=${LOSS_SECONDS:-0.4}
[ "$mode" = control ] && loss_seconds=0
finished_count=0
# The transport replaces a connection that is silent for 0.3 s, so rank 6 must write before that.
for write_delay_seconds in 0.15 0.2 0.1 0.25 0.15 0.2; do
  run_python run_job.py "$loss_seconds" "$write_delay_seconds" >output 2>&1
  cat output
  if grep -q '^MISMATCH' output; then
    finish_test 1 "BUG: writes inside a split barrier erased committed bytes of another rank, after $loss_seconds s of packet loss between nodes 0 and 6"
  fi
  grep -q '^finished' output && grep -q '^exit status 0' output && finished_count=$((finished_count + 1))
done
[ "$finished_count" = 0 ] && finish_test 2 "NOT REACHED: no job reached its check"
finish_test 0 "PASS: every rank read the correct records in $finished_count jobs"
