#!/bin/bash
# Kills the node of rank 0 between an allocation from the overflow area and its commit. Unless
# the claim reserves its lock, the rank then gets a task with a larger result.
# `control` kills it before the allocation.
source "$(dirname "$0")/../support/common.sh"
mode=after
[ "$1" = control ] && mode=before
compile_program cc -O2 "$source_directory/tasks.c" -o tasks
timeout 90 tidemark run --nodes 4 --workers 4 --run-directory run -- ./tasks $mode >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 4000); do grep -qs 'is waiting' output && break; sleep 0.01; done
sleep 1
grep -q 'finished task' output && finish_test 2 "NOT REACHED: a task has ended before the kill"
kill_node 0
wait $job_pid
status=$?
cat output errors
if [ $status = 0 ] && grep -q 'finished task 0' output && grep -q 'finished task 1' output; then
  finish_test 0 "PASS: the allocation of 1.5 MiB succeeded"
fi
finish_test 1 "BUG: the job ended with status $status, although 3 MiB of the overflow area were unclaimed"
