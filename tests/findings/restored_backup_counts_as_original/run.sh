#!/bin/bash
# A job stops, and its operator backs up the snapshot directory. The resumed job begins its output, and is killed. The
# operator restores the backup with rsync, and resumes. The control restores it to a new directory.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
require_commands rsync
select_python
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot --stop
wait_for_job
rsync -a snapshots/ backup/

mv hold/2 hold/4
start_attempt second --resume ../snapshots
run_to_step 4
kill_job
[[ $mode != control ]] || mv snapshots old_snapshots
rsync -a --delete backup/ snapshots/
resume_job
lines=$(xargs <work/gauges.csv)
[[ $job_status != 0 || $lines == "3 4 5 6" ]] || finish_test 1 "BUG: status 0, but gauges.csv has the steps $lines"
finish_test 0 "PASS: status $job_status, and gauges.csv has the steps $lines"
