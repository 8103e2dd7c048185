#!/bin/bash
# Usage: run.sh [control | slow_network] The large packets of one node are dropped for 0.7 s while a
# barrier completes. No node fails. The control drops no packets. slow_network injects no fault
# either, and limits the network to RATE_MBIT (default 300).
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/checked_jobs.sh"
require_commands nft ss tc
compile_program cc -O2 "$source_directory/program.c" -o program

loss_seconds=${LOSS_SECONDS:-0.7}
[ "$mode" = control ] && loss_seconds=0
cause="$loss_seconds s of packet loss at node 3"
if [ "$mode" = slow_network ]; then
  loss_seconds=0
  cause="no fault, at ${RATE_MBIT:=300} Mbit/s"
  ip link set lo mtu 9000 && tc qdisc add dev lo root tbf rate "${RATE_MBIT}mbit" burst 64k latency 1ms ||
    finish_test 2 "NOT REACHED: cannot limit the rate"
fi
for attempt in 1 2; do
  check_job "a rank missed a write from before its barrier, with $cause" \
    "$loss_seconds" "${FREES_REGION:-1}" 6
done
finish_checked_jobs
