#!/bin/bash
# Writes to the snapshot directory block (FUSE) during a snapshot. The program then finishes.
# `run.sh control` does not block the writes.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/faulty_disk.sh"
build_program "$support_directory/restartable_steps.c"
job_timeout_seconds=150 start_job job.log --nodes 3 --snapshot-directory disk/snapshots --snapshot-interval 1 -- ./program
wait_until 30 grep -q 'wrote the snapshot' job.log || { cat job.log; finish_test 2 "NOT REACHED: no snapshot"; }
[[ $mode == control ]] || touch faults/hung
sleep 4
touch stop
wait_until 30 grep -q finished job.log || { cat job.log; rm -f faults/hung; finish_test 1 "BUG: the program does not finish"; }
has_exited() { ! kill -0 "${process_ids[0]}"; }
wait_until 70 has_exited; is_hung=$?
rm -f faults/hung
wait_for_job
grep -v 'wrote the' job.log | cut -c 1-200
((is_hung)) && finish_test 1 "BUG: the job had not exited 70 s after its program finished; it exited with $job_status once the disk answered"
((job_status == 0)) || finish_test 1 "BUG: the job status is $job_status"
finish_test 0 "PASS: the job exited with 0"
