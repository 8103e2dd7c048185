#!/bin/bash
# An ordinary user's job changes the mode of a write-only file that precedes it, after a snapshot. It is killed, and
# resumes. In the control, the file is readable.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
require_commands setpriv
build_program "$source_directory/program.c"
echo text >work/data
chmod "$([[ $mode == control ]] && echo 400 || echo 200)" work/data
chown -R 65534 .
user_prefix=(setpriv --reuid=65534 --regid=65534 --clear-groups)
job_command=(../program)
chmod 755 .
start_attempt first
wait_until 30 grep -qx started first.log || { print_log; finish_test 2 "NOT REACHED: the job has not started"; }
request_snapshot
touch work/stop
wait_until 30 grep -qx changed first.log || { print_log; finish_test 2 "NOT REACHED: the mode has not changed"; }
kill_job
touch work/continue
resume_job
((job_status == 0)) || finish_test 1 "BUG: the resume has status $job_status, although no other program has changed a file"
finish_test 0 "PASS: the resume is exact"
