#!/bin/bash
# After its snapshot, the job changes a file, removes the search permission of its directory, and is killed. The control keeps it.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
cp "$source_directory/solver.py" "$support_directory/stepper.py" .
mkdir work/results && echo "step 0" >work/results/history
chown -R nobody .
user_prefix=(setpriv --reuid nobody --regid nogroup --clear-groups)
job_command=("$python" ../solver.py "$mode")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
resume_job
((job_status == 0)) && [[ $(xargs <work/results/history) == "step 0 step 3" ]] && finish_test 0 "PASS: the resume is exact"
grep -q results "$log_path" || finish_test 2 "NOT REACHED: the resumed job has ended with $job_status"
finish_test 1 "BUG: the resumed job has ended with $job_status"
