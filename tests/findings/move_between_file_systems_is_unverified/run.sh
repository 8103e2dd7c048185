#!/bin/bash
# The working directory is on a scratch file system; the snapshots and an archive are on another. After a snapshot, the
# program moves an older frame to the archive with shutil.move, and the job is killed. The control has one file system.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
mkdir archive
[[ $mode == control ]] || mount -t tmpfs tmpfs work || finish_test 2 "NOT REACHED: no mount"
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
resume_job
((job_status == 0)) || finish_test 1 "BUG: no other program has touched a file, but the resumed job ends with $job_status"
[[ $(cat archive/* work/* | xargs) == "$(seq -f 'frame %g' 6 | xargs)" ]] || finish_test 1 "BUG: the frames are wrong"
finish_test 0 "PASS: the resumed job is exact"
