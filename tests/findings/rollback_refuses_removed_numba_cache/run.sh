#!/bin/bash
# After its snapshot, the job removes a directory whose __pycache__ has a file like those of Numba, and is killed.
# No other program changes anything. In the control, the file is bytecode.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
mkdir -p work/kernels/__pycache__
echo index >"work/kernels/__pycache__/flux.$([[ $mode == control ]] && echo pyc || echo nbi)"
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
resume_job
((job_status == 0)) && finish_test 0 "PASS: the job has continued"
grep -q "__pycache__.*is missing" "$log_path" || finish_test 2 "NOT REACHED: the resumed job has ended with $job_status"
finish_test 1 "BUG: the resume is refused, although only the job has changed the files"
