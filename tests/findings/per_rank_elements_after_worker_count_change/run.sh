#!/bin/bash
# Each of 4 ranks keeps a partial sum in a region of fixed size, and the job resumes with 3 workers. It must print the
# total of an uninterrupted job, or refuse. `run.sh control` resumes with 4 workers.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/partial_sums.c"
start_job job.log --nodes 2 --workers 4 --snapshot-directory snapshots -- ./program
wait_until 30 grep -q starting job.log && [[ -n $(take_snapshot) ]] || { cat job.log; finish_test 2 "NOT REACHED: no snapshot"; }
stop_processes
touch stop
start_job job.log --nodes 2 --workers "$([[ $mode == control ]] && echo 4 || echo 3)" --resume snapshots -- ./program
wait_for_job
cut -c 1-300 job.log
((job_status == 0)) && grep -q '^0 items are missing' job.log && finish_test 0 "PASS: the total is correct"
((job_status == 1)) && grep -q 'worker' job.log && finish_test 0 "PASS: the other worker count was refused"
((job_status == 0)) || finish_test 2 "NOT REACHED: status $job_status"
finish_test 1 "BUG: $(grep missing job.log), with status 0"
