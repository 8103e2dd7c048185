#!/bin/bash
# Two of eight ranks write the identifiers of some records and claim their pages. The link between
# the barrier's root and node 6 drops packets for 0.4 s meanwhile, and rank 6 writes the other
# fields of those records inside its split barrier. No node fails. The control drops no packets.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/checked_jobs.sh"
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=${LOSS_SECONDS:-0.4}
[ "$mode" = control ] && loss_seconds=0
# The transport replaces a connection that is silent for 0.3 s, so rank 6 must write before that.
for write_delay_seconds in 0.15 0.2 0.1 0.25 0.15 0.2; do
  check_job "writes inside a split barrier erased committed bytes of another rank, after $loss_seconds s of packet loss between nodes 0 and 6" \
    "$loss_seconds" "$write_delay_seconds"
done
finish_checked_jobs
