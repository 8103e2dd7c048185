#!/bin/bash
# The bulk lanes to two of six nodes stall for 0.5 s, while a barrier frees a region and rank 3 has
# a read-ahead in flight. Rank 3 then takes a lock, and reads a word that was written before the
# barrier. No node fails. The control drops no packets.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/checked_jobs.sh"
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=${LOSS_SECONDS:-0.5}
[ "$mode" = control ] && loss_seconds=0
for attempt in 1 2 3; do
  check_job "a write before the barrier is invisible after it, after the bulk lanes stalled for $loss_seconds s" \
    "$loss_seconds"
done
finish_checked_jobs
