#!/bin/bash
# The user renames the snapshot directory of a running job, to keep its snapshot. The job continues, and is killed.
# It then resumes from that directory. In the control, the rename follows the kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
[[ $mode == control ]] || mv snapshots kept
run_to_step 4
kill_job
print_log
[[ $mode != control ]] || mv snapshots kept
rm -rf snapshots && mv kept snapshots
resume_job
((job_status == 0)) || { grep -q 'unverified\|no file\|none was' "$log_path" && finish_test 0 "PASS: the resume is refused or unverified"; }
((job_status == 0)) || finish_test 2 "NOT REACHED: the resumed job has ended with $job_status"
[[ $(cat work/gauges-*) == "$(seq -f 'step %g' 6)" ]] && finish_test 0 "PASS: the files have each line once"
finish_test 1 "BUG: the status is 0, and the files have $(cat work/gauges-* | xargs)"
