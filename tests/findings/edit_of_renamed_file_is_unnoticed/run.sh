#!/bin/bash
# After its snapshot, the job changes the name, the mode or the time of a file that precedes it, appends to that file,
# and is killed. Another program then edits its first byte. The control has no such edit.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
for change in rename chmod utime; do
  job_command=("$python" "$source_directory/solver.py" $change)
  rm -rf snapshots work/*
  echo monday >work/history
  touch hold/2
  start_attempt first-$change
  run_to_step 2
  request_snapshot
  run_to_step 4
  kill_job
  [[ $mode == control ]] || printf M | dd of="$(echo work/history*)" conv=notrunc status=none
  resume_job resumed-$change
  if [[ $mode == control ]]; then
    ((job_status == 0)) || finish_test 1 "BUG: the resume after $change has ended with $job_status"
  elif ((job_status != 1)) || ! grep -q "work/history has changed since the snapshot" "$log_path"; then
    finish_test 1 "BUG: after $change, the edit is unnoticed, and the status is $job_status"
  fi
done
finish_test 0 "PASS: the status of each resume is right"
