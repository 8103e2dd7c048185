#!/bin/bash
# Each Python rank shows a tqdm progress bar, and node 1 is killed. `run.sh control` shows none.
source "$(dirname "$0")/../support/common.sh"
export OMP_NUM_THREADS=1
select_python tqdm
start_job job.log --nodes 3 -- "$python" "$source_directory/solver.py" "$mode"
wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
sleep 0.5
kill_node 1
touch continue
wait_for_job
grep -a 'not protected\|is lost' job.log | cut -c 1-250
((job_status == 0)) && grep -q finished job.log && finish_test 0 "PASS: the job survived the failure"
finish_test 1 "BUG: one node failure ended the job with status $job_status"
