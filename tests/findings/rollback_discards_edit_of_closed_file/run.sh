#!/bin/bash
# After its snapshot, the job overwrites and closes a file, and is killed later in that step. Another program then
# overwrites the file. In the control, the job has written a second file after the first.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py" "$mode")
echo "first state" >work/state
touch hold/2 hold/compute
start_attempt first
wait_until 40 grep -q "^holding" "$log_path" || { print_log; finish_test 2 "NOT REACHED: the job has not started"; }
request_snapshot
rm hold/2
wait_until 40 grep -q "^computing" "$log_path" || { print_log; finish_test 2 "NOT REACHED: no step 3"; }
kill_job
echo "other state" >work/state
resume_job
[[ $(<work/state) == "other state" ]] && finish_test 0 "PASS: the other program's bytes remain, and the status is $job_status"
finish_test 1 "BUG: the rollback has discarded the other program's bytes, and the status is $job_status"
