#!/bin/bash
# Kills the node of rank 0 about 7 s into a job whose initial thread waits for another thread with a
# timeout of 5 s. `control` waits without a timeout, and `throw` treats a timeout as an error.
source "$(dirname "$0")/../support/common.sh"
mode=skip
[ "$1" = throw ] && mode=throw
[ "$1" = control ] && mode=untimed
compile_program c++ -std=c++20 -O2 -pthread "$source_directory/solver.cpp" -o solver
run_job() {
  timeout 75 tidemark run --nodes 3 --workers 3 --run-directory "$1" -- ./solver $mode \
    >"$1.out" 2>"$1.err" </dev/null
}
run_job reference || { cat reference.err; finish_test 2 "NOT REACHED: the undisturbed run failed"; }
run_job disturbed &
job_pid=$!
for _ in $(seq 5000); do grep -qs '^step 140 ' disturbed.out && break; sleep 0.01; done
kill -KILL -- "-$(cat disturbed/node-0.pid)"
wait $job_pid
status=$?
grep -q 'evicted node 0' disturbed.err || finish_test 2 "NOT REACHED: node 0 was not evicted"
if [ $status = 0 ] && cmp disturbed.out reference.out; then
  finish_test 0 "PASS: the output equals that of the undisturbed run"
fi
grep 'is lost' disturbed.err
finish_test 1 "BUG: status $status with '$(tail -1 disturbed.out)'; expected '$(tail -1 reference.out)'"
