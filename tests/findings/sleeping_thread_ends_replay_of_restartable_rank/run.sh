#!/bin/bash
# A restartable program has a sleeping thread, and one node is killed. `control` starts no thread.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -pthread "$source_directory/solver.c" -o solver
timeout 70 tidemark run --nodes 3 --workers 3 --run-directory run -- ./solver "${1:-trigger}" \
  >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 5000); do grep -qsx 'step 3' output && break; sleep 0.01; done
kill_node 1
wait $job_pid
status=$?
grep -q 'evicted node 1' errors || { cat errors; finish_test 2 "NOT REACHED: node 1 was not evicted"; }
if [ $status = 0 ] && grep -qx 'sum 90' output; then
  finish_test 0 "PASS: the job finished with the expected sum"
fi
grep 'rank 1' errors
finish_test 1 "BUG: status $status and '$(grep sum output)' instead of 'sum 90'"
