#!/bin/bash
# Two jobs of an ensemble write results/first and results/second. The first job creates `results` after its snapshot,
# and is killed. The second job then runs to its end. The first is resumed. In the control, `results` precedes both.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
[[ $mode != control ]] || mkdir work/results
job_command=("$python" "$source_directory/solver.py" first)
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
(cd work && timeout 60 tidemark run --nodes 2 -- "$python" "$source_directory/solver.py" second) &&
  [[ -s work/results/second/depth ]] || finish_test 2 "NOT REACHED: the second job has failed"
resume_job
find work snapshots -name depth
[[ -s work/results/second/depth ]] ||
  finish_test 1 "BUG: the resume has removed the finished job's results/second/depth, and ends with $job_status"
((job_status == 0)) && [[ -s work/results/first/depth ]] || finish_test 1 "BUG: the resumed job ends with $job_status"
finish_test 0 "PASS: both jobs have their results"
