#!/bin/bash
# The snapshot directory is frozen after a snapshot, and another snapshot is requested. The ranks only read files, for
# longer than the directory's lease of 4 s. One of them then changes a file, which must wait for the thaw.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/resume.sh"
select_python
job_command=("$python" "$source_directory/solver.py")
mount_freezable_disk 1G
mkdir -m 700 disk/snapshots work/inputs
ln -s disk/snapshots snapshots
touch work/inputs/{0..999}
count_steps() { grep -c '^step' "$log_path"; }
has_step_count() { (($(count_steps) >= $1)); }
start_attempt job --snapshot-signal USR1
wait_until 40 has_step_count 1 || finish_test 2 "NOT REACHED: the job has not started"
request_snapshot
[[ $mode == control ]] || fsfreeze --freeze disk
kill -USR1 "$(<run/node-0.pid)"
# Each step takes at least 0.1 s.
wait_until 40 has_step_count $(($(count_steps) + 60)) ||
  { print_log; finish_test 1 "BUG: ranks that change no file wait for the snapshot directory"; }
touch write
if [[ $mode != control ]]; then
  wait_until 20 grep -q 'the workers wait until their node has renewed' "$log_path" && [[ ! -e work/result ]] ||
    { print_log; finish_test 1 "BUG: a rank that changes a file does not need the directory's lease"; }
  fsfreeze --unfreeze disk
fi
wait_for_job
print_log
((job_status == 0)) && [[ $(<work/result) == done ]] && finish_test 0 "PASS: only the change of a file has waited"
finish_test 1 "BUG: the job has ended with $job_status"
