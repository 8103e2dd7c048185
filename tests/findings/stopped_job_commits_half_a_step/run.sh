#!/bin/bash
# The launcher gets SIGTERM in the middle of a step, and the workers' handlers call sys.exit(0).
# `run.sh control` sends it to every node instead.
source "$(dirname "$0")/../support/common.sh"
select_python numpy
tidemark run --nodes 3 --workers 3 --run-directory run -- "$python" "$source_directory/solver.py" \
  >output 2>errors </dev/null &
launcher_process_id=$!
has_started() { [ "$(grep -c ready output)" = 3 ]; }
wait_until 30 has_started || finish_test 2 "NOT REACHED: the job does not start"
if [ "$mode" = control ]; then kill $(cat run/node-*.pid); else kill $launcher_process_id; fi
wait $launcher_process_id
status=$?
cat output
tail -n 3 errors
grep -q 'ranks: 0.0' output && finish_test 2 "NOT REACHED: the step has finished"
grep -q balance output && finish_test 1 "BUG: half a step was committed, and the exit status is $status"
[ $status = 143 ] || finish_test 1 "BUG: the exit status is $status"
finish_test 0 "PASS: the job ended with 143, without a commit"
