#!/bin/bash
# Only the last of 3 ranks has mapped a position, and the job resumes with 4 workers. The control resumes with 3.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
worker_count=4
[[ $mode == control ]] && worker_count=3
start_job job.log --nodes 2 --workers 3 --snapshot-directory snapshots -- ./program
health_deadline_seconds=60
wait_until_healthy 2
[[ -n $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no snapshot"
touch stop
wait_for_job
start_job resume.log --nodes 2 --workers $worker_count --resume snapshots -- ./program
wait_for_job
cat job.log resume.log
((job_status != 0)) && grep -q 'resume with --workers 3' resume.log && finish_test 0 "PASS: the resume was refused"
((job_status == 0)) && grep -qx 'total 300' resume.log && finish_test 0 "PASS: the total is exact"
finish_test 1 "BUG: status $job_status with '$(grep ^total resume.log)' instead of 'total 300'"
