#!/bin/bash
# An unprivileged job removes a file with mode 2755 after its snapshot, and is killed. In the control, the mode is 755.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
echo contents >work/tool
chown -R 65534:65534 .
expected_mode=$([[ $mode == control ]] && echo 755 || echo 2755)
chmod "$expected_mode" work/tool
user_prefix=(setpriv --reuid 65534 --regid 65534 --clear-groups)
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
resume_job
((job_status == 0)) || finish_test 2 "NOT REACHED: the resumed job has ended with $job_status"
[[ $(stat -c %a work/copy) == "$expected_mode" ]] && finish_test 0 "PASS: the mode is $expected_mode"
finish_test 1 "BUG: the status is 0, and the mode is $(stat -c %a work/copy) instead of $expected_mode"
