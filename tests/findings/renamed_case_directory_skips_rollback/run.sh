#!/bin/bash
# A job takes a snapshot during its spin-up, begins its output, and is killed. The user renames the directory of the case,
# which has the working directory and the snapshots, and resumes there. The control keeps the name.
source "$(dirname "$0")/../support/common.sh"
select_python
mkdir case && cd case || exit 2
source "$support_directory/resume.sh"
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
[[ $mode == control ]] || { cd .. && mv case case-renamed && cd case-renamed; }
resume_job
lines=$(xargs <work/gauges.csv)
[[ $job_status != 0 || $lines == "3 4 5 6" ]] || finish_test 1 "BUG: status 0, but gauges.csv has the steps $lines"
[[ $job_status == 0 || $mode != control ]] || finish_test 2 "NOT REACHED: the control ends with $job_status"
finish_test 0 "PASS: status $job_status, and gauges.csv has the steps $lines"
