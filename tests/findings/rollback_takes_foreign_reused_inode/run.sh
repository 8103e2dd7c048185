#!/bin/bash
# The working directory has no birth times, and reuses inode numbers. After its snapshot, the job creates and removes a
# lock file and a lock directory, removes an older file, and is killed. Another program then creates each of these names
# in turn, empty and with the inode number of the job's file. The control has no such program.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
require_commands bindfs
mount_freezable_disk 64M
# A FUSE file whose inode number equals its node ID counts as one without a stable number.
touch disk/unused-{1..100}
mkdir disk/work && bindfs disk/work work || finish_test 2 "NOT REACHED: no FUSE mount"
echo request >work/request
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job

# Usage: create_with_inode COMMAND NAME
create_with_inode() {
  local index path=disk/work/$2
  for index in {1..20}; do
    "$1" "$path"
    [[ $(stat -c %i "$path") == "$(<"$2.inode")" ]] && return
    mv "$path" "disk/unused-$2-$index"
  done
  finish_test 2 "NOT REACHED: $2 has not got its former inode number"
}

[[ $mode == control ]] || for name in case.lock case.lockdir request; do
  create_with_inode "$([[ $name == *dir ]] && echo mkdir || echo touch)" $name
  resume_job "resumed-$name"
  ((job_status == 1)) && grep -q "another program has created .*/$name, " "$log_path" && [[ -e disk/work/$name ]] ||
    finish_test 1 "BUG: the rollback has taken another program's $name for the job's, with status $job_status"
  rm -r disk/work/$name disk/unused-"$name"-* 2>/dev/null
done
resume_job
((job_status == 0)) && [[ $(<work/result) == request ]] && finish_test 0 "PASS: each foreign file has caused a refusal"
finish_test 1 "BUG: the resume without foreign files has ended with $job_status"
