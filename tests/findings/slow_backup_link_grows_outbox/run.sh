#!/bin/bash
# Rank 0 rewrites a 192 KiB table under a lock 3,000 times, while the link from the table's home
# (node 2) to that home's backup (node 3) carries only 100 Mbit/s. After the last release node 0 is
# killed, and the link is restored. The control kills the same node without the slow link.
source "$(dirname "$0")/../support/common.sh"
require_commands nft tc ss
tc qdisc add dev lo root handle 1: htb &&
  tc class add dev lo parent 1: classid 1:10 htb rate 100mbit quantum 65536 ||
  finish_test 2 "NOT REACHED: cannot limit the rate"
compile_program cc -O2 "$source_directory/program.c" -o program

fault=slow
[ "$mode" = control ] && fault=none
run_python run_job.py "$fault" 0 3000 2>&1 | tee output
grep -q '^killing node' output || finish_test 2 "NOT REACHED: the job did not reach the kill"
if [ "$(grep -c '^rank .: 0 wrong words' output)" = 4 ] && grep -q '^exit status 0' output; then
  finish_test 0 "PASS: every rank read the last released table after the crash of one node"
fi
finish_test 1 "BUG: the crash of one node lost the released writes"
