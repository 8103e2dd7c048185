#!/bin/bash
# Rank 1 fails while it holds a lock. A snapshot is taken before the next acquire, and the job
# resumes from it. `run.sh control` takes the same snapshot, but lets the first job continue.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/owner.c"
start_job job.log --nodes 3 --restart phases --snapshot-directory snapshots -- ./program
wait_until 30 grep -q running job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
[[ -n $(take_snapshot) ]] || { cat job.log; finish_test 2 "NOT REACHED: no snapshot"; }
if [[ $mode != control ]]; then
  stop_processes
  start_job job.log --nodes 3 --restart phases --resume snapshots -- ./program
fi
touch stop
wait_for_job
cut -c 1-200 job.log
grep -q 'RESULT.*sum 0$' job.log && finish_test 0 "PASS: the acquire reported TDM_OWNER_DIED"
grep -q RESULT job.log || finish_test 2 "NOT REACHED: no result, and the job status is $job_status"
finish_test 1 "BUG: the acquire returned TDM_OK on the data of an unfinished critical section; job status $job_status"
