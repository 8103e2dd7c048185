#!/bin/bash
# The link between the barrier's root and the backup of shard 1 drops packets for 0.5 s while a
# barrier completes. In the next step a third rank takes a lock whose token is on that backup's
# node. No node fails. The control drops no packets.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/checked_jobs.sh"
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=${LOSS_SECONDS:-0.5}
[ "$mode" = control ] && loss_seconds=0
for attempt in 1 2 3; do
  check_job "a rank read a value that nobody wrote, after $loss_seconds s of packet loss between nodes 0 and 2" \
    "$loss_seconds"
done
finish_checked_jobs
