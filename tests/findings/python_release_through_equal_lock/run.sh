#!/bin/bash
# An exception passes a finally clause that releases through a new Lock. The control uses the acquiring one.
source "$(dirname "$0")/../support/common.sh"
export OMP_NUM_THREADS=1
select_python
start_job job.log --nodes 2 -- "$python" "$source_directory/transfer.py" "$mode"
wait_for_job
cut -c 1-200 job.log
grep -q '^RESULT -1' job.log && finish_test 1 "BUG: half of a critical section was committed; status $job_status"
((job_status == 1)) && grep -q 'critical section incomplete' job.log && finish_test 0 "PASS: the commit was refused"
finish_test 2 "NOT REACHED: the job ended with status $job_status"
