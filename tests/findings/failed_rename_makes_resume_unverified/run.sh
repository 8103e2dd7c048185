#!/bin/bash
# After a snapshot, a rename of a directory fails with ENOTEMPTY, and the program later removes that directory.
# The job is then cancelled and resumed. The control removes the target before each rename.
source "$(dirname "$0")/../support/common.sh"
select_python_with_wheel
job_options=(--nodes 2 --workers 2 --snapshot-directory snapshots)
start_job first.log "${job_options[@]}" -- "$python" "$source_directory/solver.py" "$mode"
wait_until 30 grep -q 'WAITING snapshot_taken' first.log && [[ -n $(take_snapshot) ]] ||
  finish_test 2 "NOT REACHED: the job has no snapshot"
touch snapshot_taken
wait_until 30 grep -q 'WAITING job_ended' first.log || finish_test 2 "NOT REACHED: the outputs were not published"
stop_processes
touch job_ended
start_job second.log "${job_options[@]}" --resume snapshots -- "$python" "$source_directory/solver.py" "$mode"
wait_for_job
cut -c 1-300 second.log
[[ $job_status == 0 && $(cat latest/depth) == 2 ]] || finish_test 1 "BUG: the resumed job has status $job_status; expected 0"
finish_test 0 "PASS: the resume was exact"
