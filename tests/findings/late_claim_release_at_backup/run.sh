#!/bin/bash
# Two of eight ranks fill a table and claim its pages. The link between the barrier's root and the
# backup of shard 5 drops packets for 1 s meanwhile. Two barriers later, node 5 is killed. The
# control drops no packets, and kills the same node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/checked_jobs.sh"
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=${LOSS_SECONDS:-1}
[ "$mode" = control ] && loss_seconds=0
for attempt in 1 2 3; do
  check_job "committed pages are lost with one node, after $loss_seconds s of packet loss between nodes 0 and 6" \
    "$loss_seconds" "${KILLS_NODE:-1}"
done
finish_checked_jobs
