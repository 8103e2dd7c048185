#!/bin/bash
# Kills the node of rank 0 after that rank has replaced the restart file, which all ranks have read
# and not closed. `control` closes the file after reading it.
source "$(dirname "$0")/../support/common.sh"
export OMP_NUM_THREADS=1
select_python_with_wheel
mode=open
[ "$1" = control ] && mode=closed
run_job() {
  mkdir "$1" && cd "$1" || exit 2
  "$python" -c 'import numpy; numpy.savez("restart.npz", heights=numpy.ones((3, 1000)))'
  timeout 70 tidemark run --nodes 3 --workers 3 --run-directory run -- \
    "$python" "$source_directory/solver.py" $mode >output 2>errors </dev/null
}
(run_job reference) || { cat reference/errors; finish_test 2 "NOT REACHED: the undisturbed run failed"; }
(run_job disturbed) &
job_pid=$!
for _ in $(seq 5000); do grep -qs '^step 35 ' disturbed/output && break; sleep 0.01; done
warning_count=$(grep -c 'not protected' disturbed/errors)
kill -KILL -- "-$(cat disturbed/run/node-0.pid)"
wait $job_pid
status=$?
grep -q 'evicted node' disturbed/errors || finish_test 2 "NOT REACHED: no node was evicted"
if [ $status = 0 ] && cmp disturbed/output reference/output; then
  finish_test 0 "PASS: the output equals that of the undisturbed run"
fi
grep 'is lost' disturbed/errors
finish_test 1 "BUG: the job ended with status $status, after $warning_count warnings of an unprotected rank"
