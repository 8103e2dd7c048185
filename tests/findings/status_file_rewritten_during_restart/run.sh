#!/bin/bash
# Ranks rewrite one status file under a lock. One node is killed. With `control` the text keeps its
# length.
source "$(dirname "$0")/../support/common.sh"
select_python_with_wheel
timeout 70 tidemark run --nodes 3 --workers 3 --run-directory run -- \
  "$python" "$source_directory/solver.py" "${1:-trigger}" >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 5000); do grep -qsx 'step 3' output && break; sleep 0.01; done
kill_node 1
wait $job_pid
status=$?
grep -q 'evicted node 1' errors || { cat errors; finish_test 2 "NOT REACHED: node 1 was not evicted"; }
if [ $status = 0 ] && grep -qx 'sum 18432.0' output; then
  finish_test 0 "PASS: the job finished with the expected sum"
fi
grep 'is lost' errors || { cat errors; finish_test 2 "NOT REACHED: status $status without a lost rank"; }
finish_test 1 "BUG: the job ended with status $status after $(grep -c '^step' output) of 6 steps"
