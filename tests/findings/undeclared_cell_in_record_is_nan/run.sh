#!/bin/bash
# Rank 0 writes a record with a time and a copy of an undeclared cell. The control gathers the cell.
source "$(dirname "$0")/../support/common.sh"
select_python numpy
start_job job.log --nodes 2 -- "$python" "$source_directory/../lone_undeclared_cell_is_nan/program.py" "$mode" record
wait_for_job
cat job.log
[ "$mode" = trigger ] && grep -q "outside this rank's tile and halo" job.log && finish_test 0 "PASS: the read ends the job with an error"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job ended with status $job_status"
grep -q '^RESULT True$' job.log || finish_test 1 "BUG: status 0 without a message, but the file has wrong values"
finish_test 0 "PASS: the file has the right values"
