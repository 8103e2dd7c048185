#!/bin/bash
# A forkpty child of rank 1's setup writes a file on its host's own disk. Host 1 is lost.
# In the control, the child is a plain fork.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
export OMP_NUM_THREADS=1
select_python
host_list=127.0.0.1,127.0.0.2,127.0.0.3
is_protected() { ! tidemark status --run-directory run | grep -q 'not protected'; }
prepare_host_loss() {
  wait_until 30 test -s disk-1/plot && wait_until 30 is_protected ||
    finish_test 2 "NOT REACHED: rank 1 has no output, or is unprotected"
}
run_job_with_lost_host 1 -- "$python" "$source_directory/solver.py" "$mode"
if ((job_status != 0)); then
  grep -q 'rank 1 is unverified' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
  finish_test 0 "PASS: the job has reported the loss"
fi
grep -qs 'depth 3' disk-*/plot || finish_test 1 "BUG: the job has ended with 0, and the output is lost"
finish_test 0 "PASS: the output exists"
