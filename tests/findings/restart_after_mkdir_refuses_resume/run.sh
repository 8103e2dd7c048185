#!/bin/bash
# After the snapshot, node 1 crashes while its rank computes, after a mkdir. The successor fills and renames that directory.
# The whole job is killed one step later. No other program changes anything. The control omits the crash of node 1.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt first
run_to_step 2
request_snapshot
touch hold/compute hold/4
rm hold/2
wait_until 20 grep -qx computing "$log_path" || finish_test 2 "NOT REACHED: rank 1 has not created its directory"
if [[ $mode != control ]]; then
  kill_node 1
  wait_until 20 grep -q 'evicted node 1' "$log_path" || finish_test 2 "NOT REACHED: node 1 was not evicted"
  rm run/node-1.pid
fi
run_to_step 4
wait_until 20 test -e work/result || finish_test 2 "NOT REACHED: the directory was not renamed"
kill_job
resume_job
((job_status == 0)) && [[ $(ls work) == result && $(<work/result/depth.txt) == 42 ]] && finish_test 0 "PASS: the job has continued"
finish_test 1 "BUG: the resume has ended with status $job_status"
