#!/bin/bash
# The job of solver.py takes a snapshot, is killed, and resumes. No other program changes a file.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py" "$mode")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
resume_job
((job_status == 0)) || finish_test 1 "BUG: the resumed job has ended with $job_status, and the file has $(<work/first)"
[[ $(<work/first) == 13 ]] || finish_test 1 "BUG: the status is 0, and the file has $(<work/first) instead of 13"
finish_test 0 "PASS: the file is exact"
