#!/bin/bash
# Kills the node of rank 0 between an allocation from the overflow area and its commit. The rank
# then gets a task with a larger result. `control` kills it before the allocation.
source "$(dirname "$0")/../support/common.sh"
mode=after
[ "$1" = control ] && mode=before
compile_program cc -O2 "$source_directory/tasks.c" -o tasks
timeout 90 tidemark run --nodes 4 --workers 4 --run-directory run -- ./tasks $mode >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 4000); do grep -qs 'is waiting' output && break; sleep 0.01; done
sleep 1
kill_node 0
wait $job_pid
status=$?
cat output errors
grep -q 'rank 1 finished task 0' output || finish_test 2 "NOT REACHED: rank 1 did not get the first task"
if [ $status = 0 ] && grep -q 'rank 0 finished task 1' output; then
  finish_test 0 "PASS: the allocation of 1.5 MiB succeeded"
fi
finish_test 1 "BUG: the job ended with status $status, although 3 MiB of the overflow area were unclaimed"
