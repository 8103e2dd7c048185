#!/bin/bash
# The job writes step-N, makes `latest` a hard link to it by a rename, and removes step-N in the next step. It is killed
# after two snapshots, and the second has no manifest. In the control, the job takes only the first snapshot.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 3
touch first-snapshot
[[ $mode == control ]] || request_snapshot
run_to_step 4
kill_job
# This is the state after a crash between the cut of a snapshot and its publication.
find snapshots -maxdepth 1 -name "*.manifest" -newer first-snapshot -delete
resume_job
((job_status == 0)) && finish_test 0 "PASS: the job has continued"
grep -q "which has another name" "$log_path" || finish_test 2 "NOT REACHED: the resumed job has ended with $job_status"
finish_test 1 "BUG: the resume is unverified because of a file that did not exist at its snapshot"
