#!/bin/bash
# A job reads its restart file of 65 MiB, takes a snapshot, replaces the file by a rename, and is killed.
# The control's file has 63 MiB.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
head -c "$([[ $mode == control ]] && echo 63M || echo 65M)" /dev/zero >work/restart.bin
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
resume_job
((job_status == 0)) || finish_test 1 "BUG: no other program has touched a file, but the resumed job ends with $job_status"
[[ $(od -An -N1 -tu1 work/restart.bin) -eq 2 ]] || finish_test 1 "BUG: restart.bin is wrong"
finish_test 0 "PASS: the resumed job is exact"
