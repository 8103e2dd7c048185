#!/bin/bash
# After its snapshot, the job creates and removes the lock file `case.lock` and the lock directory `case.lockdir`, and is
# killed. Another program then creates both, and keeps them. In the control, its locks contain its name.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
run_to_step 4
kill_job
: >work/case.lock
mkdir work/case.lockdir
[[ $mode != control ]] || echo other | tee work/case.lock >work/case.lockdir/owner
resume_job
[[ -e work/case.lock && -e work/case.lockdir ]] && finish_test 0 "PASS: both locks remain, and the status is $job_status"
finish_test 1 "BUG: the rollback has removed locks of another program with status $job_status; remaining: [$(ls work | xargs)]"
