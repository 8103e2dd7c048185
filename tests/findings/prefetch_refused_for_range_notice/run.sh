#!/bin/bash
# No fault is injected. The network is limited to RATE_MBIT (default 300). A critical section writes
# 300 rows, for which its write notices cover a range of blocks. In the control it writes 200 rows,
# and the notices are exact.
source "$(dirname "$0")/../support/common.sh"
require_commands tc
ip link set lo up mtu 9000 &&
  tc qdisc add dev lo root tbf rate "${RATE_MBIT:=300}mbit" burst 64k latency 1ms ||
  finish_test 2 "NOT REACHED: cannot limit the rate"
compile_program cc -O2 "$source_directory/program.c" -o program

row_count=300
[ "$mode" = control ] && row_count=200
finished_count=0
for attempt in 1 2; do
  timeout -s KILL 80 tidemark run --nodes 4 --checkpoint-directory "$work_directory" -- ./program 8 "$row_count" \
    </dev/null >output 2>&1
  status=$?
  cat output
  if grep -q '^MISMATCH' output; then
    finish_test 1 "BUG: a rank missed a write from before its barrier, with no fault, at $RATE_MBIT Mbit/s"
  fi
  [ "$status" = 0 ] && grep -q '^finished' output && finished_count=$((finished_count + 1))
done
[ "$finished_count" = 0 ] && finish_test 2 "NOT REACHED: no job reached its check"
finish_test 0 "PASS: every read was correct in $finished_count jobs"
