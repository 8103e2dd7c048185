#!/bin/bash
# Under a lock, rank 1 appends a task to a table, and rank 0 then marks it as taken. The job is killed before its next
# barrier, and resumed. No other program runs. In the control, rank 0 leaves the entry unchanged.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py" "$mode")
touch hold/2 computing
start_attempt first
run_to_step 2
request_snapshot
rm hold/2
wait_until 40 grep -qx 'found the task' "$log_path" || finish_test 2 "NOT REACHED: rank 0 has found no task"
kill_job
rm computing
resume_job
((job_status == 0)) || finish_test 1 "BUG: the resume ends with $job_status"
(($(wc -l <work/tasks) == 1)) || finish_test 1 "BUG: the table has $(xargs <work/tasks)"
finish_test 0 "PASS: the job has continued"
