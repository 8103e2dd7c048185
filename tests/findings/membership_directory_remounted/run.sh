#!/bin/bash
# The file system of --membership-directory fails and is mounted again. Node 1 crashes later.
# The control omits the failure of the file system.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
source "$support_directory/faulty_disk.sh"
disk_process_id=$!
health_deadline_seconds=40
start_job job.log --nodes 3 --membership-directory disk --unavailable-timeout 12 -- ./program
wait_until_healthy 3
if [[ $mode != control ]]; then
  { kill -KILL $disk_process_id; wait $disk_process_id; } 2>/dev/null
  umount --lazy disk
  /usr/bin/python3 "$support_directory/faulty_disk.py" backing disk faults &
  wait_until 15 mountpoint disk || finish_test 2 "NOT REACHED: no second mount"
fi
sleep 4
kill_node 1
touch stop
wait_for_job
cut -c 1-250 job.log
((job_status == 0)) || finish_test 1 "BUG: the directory is reachable again, but one crash ended the job with status $job_status"
finish_test 0 "PASS: the job survived the crash"
