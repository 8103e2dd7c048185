#!/bin/bash
# One write of rank 1 to a shared file system (FUSE) has a write-back error, which the next fsync
# reports once. Rank 1's node is killed later. `run.sh control` has the same error, but no kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/faulty_disk.sh"
build_program "$source_directory/sync.c"
printf '%032d' 0 >backing/records
start_job job.log --nodes 3 -- ./program
wait_until 30 grep -q before_error job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
touch faults/write_back_error before_error
wait_until 30 grep -q after_error job.log || grep -q 'Input/output error' job.log || { cat job.log; finish_test 2 "NOT REACHED: no step"; }
rm faults/write_back_error
[[ $mode == control ]] || { sleep 0.5; kill_node 1; }
touch after_error
wait_for_job
cut -c 1-200 job.log
records=$(cat backing/records)
echo "job status: $job_status; file: $records"
[[ $records == 'step-0;;step-1;;step-2;;step-3;;' ]] && finish_test 0 "PASS: the file is complete"
((job_status != 0 && job_status != 124)) && finish_test 0 "PASS: the job reported the error"
finish_test 1 "BUG: a record is missing, although pwrite, fsync and close returned success"
