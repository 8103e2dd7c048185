#!/bin/bash
# The user renames the snapshot directory of a running job, and rank 0 then moves to a spare. The job continues, and is killed.
# It then resumes from that directory. In the control, the rename follows the kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
job_options=(--nodes 4 --workers 3)
is_rank_on_spare() { tidemark status --run-directory run | grep -q 'rank 0 (node 3'; }
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
[[ $mode == control ]] || mv snapshots kept
touch hold/append hold/barrier && rm hold/2
wait_until 40 grep -q 'before append' "$log_path" || finish_test 2 "NOT REACHED: step 3 has not begun"
kill_node 0
wait_until 20 is_rank_on_spare || { tidemark status --run-directory run; finish_test 2 "NOT REACHED: rank 0 is not on the spare"; }
rm run/node-0.pid hold/append
wait_until 40 grep -q 'before barrier' "$log_path" || finish_test 2 "NOT REACHED: rank 0 has not appended"
kill_job
print_log
[[ $mode != control ]] || mv snapshots kept
rm -rf snapshots && mv kept snapshots
resume_job
((job_status == 0)) || { grep -q 'unverified\|no file\|none was' "$log_path" && finish_test 0 "PASS: the resume is refused or unverified"; }
((job_status == 0)) || finish_test 2 "NOT REACHED: the resumed job has ended with $job_status"
[[ $(cat work/gauges) == "step 3" ]] && finish_test 0 "PASS: the files have each line once"
finish_test 1 "BUG: the status is 0, and the files have $(cat work/gauges | xargs)"
