#!/bin/bash
# A job writes its frames through a symbolic link that it redirects in each step. It stops, and its first frame is
# removed before the resume. In the control, the job opens the same files without that link.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py" "$mode")
touch hold/3
start_attempt first
run_to_step 3
request_snapshot --stop
wait_for_job
rm hold/* work/step-1/frame || finish_test 2 "NOT REACHED: the job has written no frame"
resume_job
((job_status == 0)) && finish_test 1 "BUG: the status is 0, a frame is missing, and the total is $(<work/total) instead of 300"
grep -q 'step-1/frame has changed' "$log_path" || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 0 "PASS: the resume names the missing frame"
