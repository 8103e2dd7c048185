#!/bin/bash
# After its snapshot, the job creates a file on one file system without birth times. It then removes an older file with
# the same inode number from another one, and is killed. In the control, the numbers differ.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
require_commands bindfs
for name in project scratch; do
  mkdir $name $name-server && mount -t tmpfs none $name-server && bindfs $name-server $name ||
    finish_test 2 "NOT REACHED: no FUSE mount"
  # A FUSE file whose inode number equals its node ID counts as one without a stable number.
  touch $name-server/unused-{1..100}
done
[[ $mode != control ]] || touch scratch-server/unused-101
echo request >scratch/request
request_inode=$(stat -c %i scratch/request)
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
[[ $mode == control || $(stat -c %i project/result) == "$request_inode" ]] ||
  finish_test 2 "NOT REACHED: the inode numbers differ"
resume_job
((job_status == 0)) && [[ $(<project/result) == request ]] && finish_test 0 "PASS: the removed file was restored"
finish_test 1 "BUG: the resumed job has ended with $job_status"
