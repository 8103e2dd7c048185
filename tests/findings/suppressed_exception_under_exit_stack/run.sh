#!/bin/bash
# A Lock and an inner contextlib.suppress are entered through an ExitStack. `run.sh control` uses
# one with statement.
source "$(dirname "$0")/../support/common.sh"
export OMP_NUM_THREADS=1
select_python
start_job job.log --nodes 2 -- "$python" "$source_directory/guard.py" "$mode"
wait_for_job
grep 'RESULT\|Error\|^tidemark' job.log | cut -c 1-200
((job_status == 0)) && grep -q 'RESULT 2' job.log && finish_test 0 "PASS: the critical section committed"
finish_test 1 "BUG: a handled exception ended the job with status $job_status"
