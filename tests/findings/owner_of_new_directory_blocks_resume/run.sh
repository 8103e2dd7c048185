#!/bin/bash
# After its snapshot, the job creates a directory, sets its group, and is killed. The control sets no group.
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
((job_status == 0)) && [[ $(<work/results/history) == "step 3" ]] && finish_test 0 "PASS: the resume is exact"
finish_test 1 "BUG: the resumed job has ended with $job_status"
