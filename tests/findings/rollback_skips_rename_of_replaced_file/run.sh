#!/bin/bash
# After its snapshot, the job renames `forcing` to `forcing.used`, copies it to `result`, and is killed. Another
# program archives `forcing.used`, and delivers the next `forcing`. In the control, it only archives the file.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
echo monday >work/forcing
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
mv work/forcing.used archived
[[ $mode == control ]] || echo tuesday >work/forcing
resume_job
((job_status == 1)) && grep -q "forcing" "$log_path" && finish_test 0 "PASS: the resume names the file, and ends with 1"
((job_status == 0)) || finish_test 2 "NOT REACHED: the resumed job has ended with $job_status"
finish_test 1 "BUG: the status is 0, and the result is $(<work/result) instead of monday"
