#!/bin/bash
# A wrapper runs a Python solver, and then a script that imports the solver's module but never
# initializes a worker. One node is killed. In `control`, that script does not import the module.
source "$(dirname "$0")/../support/common.sh"
select_python_with_wheel
cp "$source_directory/solver.py" .
first_line='from solver import STEP_COUNT'
[ "$1" = control ] && first_line='STEP_COUNT = 40'
printf '%s\n' "$first_line" 'print("summary of", STEP_COUNT, "steps")' >summarize.py
timeout 50 tidemark run --nodes 3 --workers 3 --run-directory run -- \
  bash -c '"$0" solver.py && "$0" summarize.py' "$python" >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 3000); do grep -qs '^step 20$' output && break; sleep 0.01; done
kill_node 1
wait $job_pid
status=$?
grep -q 'evicted node 1' errors || { cat errors; finish_test 2 "NOT REACHED: node 1 was not evicted"; }
grep -v '^step' output
tail -n 3 errors | cut -c 1-160
if [ $status = 0 ] && [ "$(grep -c '^summary' output)" = 3 ]; then
  finish_test 0 "PASS: the second program ran on all 3 ranks"
fi
finish_test 1 "BUG: the job ended with status $status; $(grep -c '^summary' output) of 3 summaries were written"
