#!/bin/bash
# The job writes one file on each of two shared file systems without birth times, and is killed after a snapshot.
# The files have the same inode number. In the control, their numbers differ.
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
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
stat -c "%n has inode %i" project/depth scratch/velocity
resume_job
((job_status == 0)) && finish_test 0 "PASS: the job has continued"
grep -q "another program has written" "$log_path" || finish_test 2 "NOT REACHED: the resumed job has ended with $job_status"
finish_test 1 "BUG: the resume is refused, although only the job has written the files"
