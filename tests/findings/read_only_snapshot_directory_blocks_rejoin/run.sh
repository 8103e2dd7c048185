#!/bin/bash
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$support_directory/grid_steps.c" -o steps
# Needs root and a private mount namespace. The snapshots' file system becomes read-only, as after a disk error, and node 1 then pauses.
# The control leaves it writable.
mkdir snapshots; mount -t tmpfs none snapshots || exit 2
tidemark run --nodes 2 --run-directory run --snapshot-directory snapshots --unavailable-timeout 20 -- ./steps 1000000 20000 65536 \
  </dev/null >output.log 2>job.log &
wait_until 21 eval "grep -q 'STEP 20' output.log" || finish_test 2 "NOT REACHED: the job did not start"
[[ ${1:-} == control ]] || mount -o remount,ro snapshots || exit 2
node_pid=$(cat run/node-1.pid); kill -STOP -- -$node_pid
wait_until 21 eval "grep -q 'evicted node 1' job.log" || { kill -CONT -- -$node_pid; finish_test 2 "NOT REACHED: no eviction"; }
line_count=$(wc -l <output.log); kill -CONT -- -$node_pid
wait_until 31 eval '(($(wc -l <output.log) > line_count + 20))' && finish_test 0 "PASS: the job continued"
cut -c 1-200 job.log; finish_test 1 "BUG: the woken node did not rejoin, and the job is lost"
