#!/bin/bash
# No fault occurs. A job takes a snapshot, one rank replaces a file that another has open, and the job stops and is
# resumed. The control omits the first snapshot.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
printf abcdef >work/forcing
touch hold/2
start_attempt first
run_to_step 2
[[ $mode == control ]] || request_snapshot
run_to_step 4
timeout 60 tidemark snapshot --stop --run-directory run
stop_status=$?
rm hold/*
wait_for_job
((stop_status != 0)) || resume_job >/dev/null
grep '^tidemark: ' "$log_path" | cut -c 1-300
[[ $job_status == 0 && $(<work/output) == abcdef ]] ||
  finish_test 1 "BUG: the stop ends with $stop_status, and the job with $job_status and the output $(<work/output)"
finish_test 0 "PASS: the job is exact"
