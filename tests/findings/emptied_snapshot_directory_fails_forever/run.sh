#!/bin/bash
# While a job runs, its operator empties the snapshot directory to free its space, and later stops the job and resumes it.
# The control removes only the manifests, parts and images.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
if [[ $mode == control ]]; then rm snapshots/barrier-*; else rm -rf snapshots/*; fi
sleep 2
for step in 3 4 5 6; do
  ((step < 6)) || finish_test 1 "BUG: the job can take no more snapshots"
  run_to_step "$step"
  ! timeout 30 tidemark snapshot --stop --run-directory run || break
done
wait_for_job
rm hold/*
resume_job
[[ $job_status == 0 && $(xargs <work/output) == "1 2 3 4 5 6" ]] || finish_test 1 "BUG: the resumed job ends with $job_status"
finish_test 0 "PASS: the job has stopped, and is exact after its resume"
