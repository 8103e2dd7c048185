#!/bin/bash
# A job stops and resumes while rank 0 holds a file lock, which rank 1 tests with lockf(F_TEST). Rank 0 has the larger
# image, and continues later. In the control, rank 1 uses F_TLOCK.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
options=(--nodes 2 --workers 2 --snapshot-directory snapshots)
start_job job.log "${options[@]}" -- ./program "$mode"
wait_until 30 grep -qx started job.log && tidemark snapshot --stop --run-directory run ||
  { cat job.log; finish_test 2 "NOT REACHED: the job has not stopped"; }
wait_for_job
touch stop
start_job job.log "${options[@]}" --resume snapshots -- ./program "$mode"
wait_for_job
cat job.log
grep -q 'is unverified' job.log && ((job_status == 1)) && finish_test 0 "PASS: the job is unverified"
((job_status == 0)) || finish_test 2 "NOT REACHED: the resumed job has ended with $job_status"
grep -qx 'free 0' job.log || finish_test 1 "BUG: rank 1 has found the lock free, with status 0"
finish_test 0 "PASS: the lock was never free"
