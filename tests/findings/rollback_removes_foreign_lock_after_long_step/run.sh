#!/bin/bash
# After its snapshot, the job creates the lock directory `case.lockdir`, and is killed later in that step. Another program
# replaces the stale lock with its own. In the control, the rank closes an unrelated descriptor after its mkdir.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
touch hold/compute
[[ $mode != control ]] || touch hold/close
rm hold/2
wait_until 20 grep -qx computing "$log_path" || finish_test 2 "NOT REACHED: rank 0 has not taken the lock"
kill_job
# The stale lock keeps its inode, so that the new one has another number.
mv work/case.lockdir stale.lockdir
mkdir work/case.lockdir
resume_job
[[ -e work/case.lockdir ]] && finish_test 0 "PASS: the lock remains, and the status is $job_status"
finish_test 1 "BUG: the rollback has removed the lock directory of another program with status $job_status"
