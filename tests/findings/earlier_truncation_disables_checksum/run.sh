#!/bin/bash
# After its snapshot, the job rewrites and truncates a file twice, the second time with a longer text, and is killed at
# a later barrier. Another program then overwrites the file. In the control, both texts have the same length.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py" "$mode")
echo first >work/state
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 5
kill_job
echo "other program" >work/state
resume_job
[[ $(<work/state) == "other program" ]] && finish_test 0 "PASS: the other program's bytes remain, and the status is $job_status"
finish_test 1 "BUG: the rollback has discarded the other program's bytes, and the status is $job_status"
