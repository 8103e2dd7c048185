#!/bin/bash
# A subprocess of rank 1's setup loads the library and writes no file. Host 1 is lost.
# In the control, the subprocess does not load the library.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
export OMP_NUM_THREADS=1
select_python
host_list=127.0.0.1,127.0.0.2,127.0.0.3
is_protected() { ! tidemark status --run-directory run | grep -q 'not protected'; }
prepare_host_loss() {
  wait_until 30 is_protected || finish_test 2 "NOT REACHED: rank 1 is unprotected"
}
run_job_with_lost_host 1 -- "$python" "$source_directory/solver.py" "$mode"
((job_status == 0)) || finish_test 1 "BUG: the job has ended with $job_status"
finish_test 0 "PASS: the job has ended with 0"
