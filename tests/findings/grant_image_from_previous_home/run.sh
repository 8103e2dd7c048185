#!/bin/bash
# The link between the barrier's root and a page's home drops packets for 0.8 s, while a timed
# acquire expires and a barrier moves that page. No node fails. The control drops no packets.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/checked_jobs.sh"
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=${LOSS_SECONDS:-0.8}
[ "$mode" = control ] && loss_seconds=0
for attempt in 1 2 3; do
  check_job "committed increments were lost, after $loss_seconds s of packet loss between nodes 0 and 5" \
    "$loss_seconds"
done
finish_checked_jobs
