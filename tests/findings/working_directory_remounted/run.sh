#!/bin/bash
# The file system of the job's working directory fails and is mounted again. After the next checkpoint, node 1 crashes.
# The control omits the failure of the file system.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/grid_steps.c"
source "$support_directory/faulty_disk.sh"
disk_process_id=$!
health_deadline_seconds=40
mkdir disk/project
env -C disk/project timeout -k 10 90 tidemark run --nodes 3 --run-directory "$work_directory/run" --max-replay-time 2 -- \
  "$work_directory/program" 400 50000 65536 >job.log 2>&1 &
process_ids+=($!)
wait_until_healthy 3
if [[ $mode != control ]]; then
  { kill -KILL $disk_process_id; wait $disk_process_id; } 2>/dev/null
  umount --lazy disk
  /usr/bin/python3 "$support_directory/faulty_disk.py" backing disk faults &
  wait_until 15 mountpoint disk || finish_test 2 "NOT REACHED: no second mount"
fi
get_checkpoint_count() {
  tidemark status --json --run-directory run | grep -o '"checkpoint_count": *[0-9]*' | sed -n '2s/.*: *//p'
}
has_checkpoint_count() { [ "$(get_checkpoint_count)" -ge "$1" ]; }
# The first further checkpoint of rank 1 may have begun before the unmount.
wait_until 30 has_checkpoint_count $(($(get_checkpoint_count) + 2)) || finish_test 2 "NOT REACHED: no further checkpoint"
tidemark status --run-directory run
kill_node 1
wait_for_job
grep -v '^STEP' job.log | cut -c 1-250
((job_status == 0)) || finish_test 1 "BUG: the directory is reachable again, but one crash ended the job with status $job_status"
finish_test 0 "PASS: the job survived the crash"
