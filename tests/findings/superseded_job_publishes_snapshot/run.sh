#!/bin/bash
# All nodes of a job are paused while its second snapshot computes the checksums of its outputs. Their file locks do not
# reach the next job, which resumes from the first snapshot. The old nodes then wake. The new job stops, and is resumed.
# In the control, the old job is paused without a snapshot in progress.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_timeout_seconds=120
job_command=("$python" "$source_directory/solver.py")
touch hold/2
start_attempt old
run_to_step 2
request_snapshot
run_to_step 4
old_groups=($(sed 's/^/-/' run/node-*.pid))
if [[ $mode != control ]]; then
  is_reading_frames() { ls -l $(sed 's|.*|/proc/&/fd|' run/node-*.pid) | grep -q 'work/frames$'; }
  kill -USR1 "$(<run/node-0.pid)"
  wait_until 20 is_reading_frames || finish_test 2 "NOT REACHED: no node reads the output"
fi
kill -STOP -- "${old_groups[@]}"
(($(ls snapshots/*.manifest | wc -l) == 1)) || finish_test 2 "NOT REACHED: the second snapshot is complete"
# Another inode has the effect of locks that stay on their host, as with NFS's nolock.
rm snapshots/undo/lock
mv run old_run

mv hold/4 hold/2
start_attempt new --resume ../snapshots
run_to_step 2
kill -CONT -- "${old_groups[@]}"
wait "${process_ids[0]}"
echo "the old job ends with $?:" && grep '^tidemark' old.log | cut -c 1-200
timeout 40 tidemark snapshot --stop --run-directory run
stop_status=$?
if ((stop_status == 0)); then wait_for_job; rm hold/*; else kill_job; fi
ls snapshots/*.manifest
resume_job last
result="the stop ends with $stop_status, and the next resume with $job_status and the steps $(xargs <work/output)"
[[ $stop_status == 0 && $job_status == 0 && $result == *"steps 1 2 3 4 5 6" ]] || finish_test 1 "BUG: $result"
finish_test 0 "PASS: $result"
