#!/bin/bash
# A rank reads its input through a symbolic link in its TMPDIR. The job stops, and another program changes the input.
# In the control, the link is in the working directory.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
job_options=(--nodes 2 --workers 2 --snapshot-directory snapshots)
job_command=(./program)
[[ $mode != control ]] || job_command+=(.)
echo first >input
start_job first.log "${job_options[@]}" -- "${job_command[@]}"
wait_until 30 grep -qx 'input first' first.log && timeout 30 tidemark snapshot --stop --run-directory run ||
  { cat first.log; finish_test 2 "NOT REACHED: the job has not stopped"; }
wait_for_job
echo second >input
touch stop
start_job resumed.log "${job_options[@]}" --resume snapshots -- "${job_command[@]}"
wait_for_job
cut -c 1-250 resumed.log
((job_status != 0)) || finish_test 1 "BUG: the job has read two versions of its input, with status 0"
grep -q 'input has changed since the snapshot' resumed.log || finish_test 2 "NOT REACHED: the resume has failed"
finish_test 0 "PASS: the job names the changed input"
