#!/bin/bash
# Two jobs in separate working directories start together with the same --snapshot-directory. The first one's snapshot
# succeeds, and the second one's fails, as documented. The second job runs to its end. The first is killed and resumed.
# In the control, each has its own directory.
source "$(dirname "$0")/../support/common.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
mkdir first second snapshots
ln -s ../snapshots first/snapshots
[[ $mode == control ]] || ln -s ../snapshots second/snapshots
for name in second first; do
  cd "$work_directory/$name" || exit 2
  source "$support_directory/resume.sh"
  job_command=("$python" "$source_directory/solver.py")
  touch hold/2
  start_attempt "$name"
  run_to_step 2
done
request_snapshot
run_to_step 4
kill_job

cd ../second || exit 2
timeout 60 tidemark snapshot --run-directory run
rm hold/*
wait_for_job
describe_second_job() { echo "$(ls ../second/work | xargs): $(xargs <../second/work/gauges.csv)"; }
expected="gauges.csv result: 1 2 3 4 5 6"
[[ $job_status == 0 && $(describe_second_job) == "$expected" ]] ||
  { grep -v ^holding ../second.log; finish_test 0 "PASS: the second job was refused"; }

cd ../first || exit 2
resume_job
[[ $(describe_second_job) == "$expected" ]] ||
  finish_test 1 "BUG: the first job's resume ends with $job_status, and leaves the finished second job with $(describe_second_job)"
((job_status == 0)) && [[ $(xargs <work/gauges.csv) == "1 2 3 4 5 6" ]] ||
  finish_test 1 "BUG: the first job ends with $job_status, and has the steps $(xargs <work/gauges.csv)"
finish_test 0 "PASS: both jobs have their results"
