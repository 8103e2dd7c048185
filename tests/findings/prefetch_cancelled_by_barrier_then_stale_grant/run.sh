#!/bin/bash
# Usage: run.sh [control | slow_network] The large packets of one node are dropped for 0.7 s while a
# barrier completes. No node fails. The control drops no packets. slow_network injects no fault
# either, and limits the network to RATE_MBIT (default 300).
source "$(dirname "$0")/../support/common.sh"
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
finished_count=0
for attempt in 1 2; do
  run_python run_job.py "$loss_seconds" "${FREES_REGION:-1}" 6 >output 2>&1
  cat output
  if grep -q '^MISMATCH' output; then
    finish_test 1 "BUG: a rank missed a write from before its barrier, with $cause"
  fi
  grep -q '^finished' output && grep -q '^exit status 0' output && finished_count=$((finished_count + 1))
done
[ "$finished_count" = 0 ] && finish_test 2 "NOT REACHED: no job reached its check"
finish_test 0 "PASS: every read was correct in $finished_count jobs"
