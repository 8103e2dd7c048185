#!/bin/bash
# An unprivileged job writes three results into a drop box with mode 1733 that root owns, and is killed after a snapshot.
# No other program changes anything. In the control, the drop box has mode 1777.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
chown -R 65534:65534 .
mkdir -m "$([[ $mode == control ]] && echo 1777 || echo 1733)" box
user_prefix=(setpriv --reuid 65534 --regid 65534 --clear-groups)
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
resume_job
((job_status == 0)) && finish_test 0 "PASS: the job has continued"
grep -q "box: Permission denied" "$log_path" || finish_test 2 "NOT REACHED: the resumed job has ended with $job_status"
finish_test 1 "BUG: the resume is refused, and the drop box has $(ls box | wc -l) of its 3 files"
