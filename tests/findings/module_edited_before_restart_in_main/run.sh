#!/bin/bash
# While a restartable Python job runs, its module physics.py is edited for the next job. Node 1 is
# then killed. `run.sh control` edits the main script instead, which Tidemark refuses.
source "$(dirname "$0")/../support/common.sh"
export OMP_NUM_THREADS=1
select_python
cp "$source_directory/solver.py" .
echo 'RATE = 1' >physics.py
start_job job.log --nodes 3 --restart phases -- "$python" solver.py
wait_until 40 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
if [[ $mode == control ]]; then sed -i 's/+= physics.RATE/+= 1000/' solver.py; else echo 'RATE = 1000' >physics.py; fi
sleep 0.5
kill_node 1
touch continue
wait_for_job
grep -v epoch job.log | cut -c 1-200 | head -6
grep -q 'RESULT 10 10 10$' job.log && finish_test 0 "PASS: the result is that of the original code"
((job_status != 0)) && grep -q 'cannot restart' job.log && finish_test 0 "PASS: the restart was refused"
finish_test 1 "BUG: one rank ran other code than the rest, and the job status is $job_status"
