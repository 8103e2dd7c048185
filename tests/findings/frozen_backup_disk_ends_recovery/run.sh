#!/bin/bash
# The checkpoint disk of node 1, which is rank 0's only backup, is frozen for 36 s. Node 0 crashes
# at the start of that time. `run.sh control` freezes the disk for 10 s.
source "$(dirname "$0")/../support/common.sh"
require_commands fsfreeze mkfs.ext4
compile_program cc -O1 "$support_directory/grid_steps.c" -o program
mount_freezable_disk 256M
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=40
mkdir -m 700 membership
directories=("$work_directory" "$work_directory/disk")
for node in 0 1; do
  setsid tidemark node --hosts 127.0.0.1,127.0.0.1 --node-index $node --membership-directory membership \
    --run-directory run --checkpoint-directory "${directories[node]}" -- ./program 100 50000 65536 </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait_until_healthy 2
sleep 1
fsfreeze --freeze disk || finish_test 2 "NOT REACHED: fsfreeze has failed"
kill_node 0
sleep 2
setsid tidemark node --hosts 127.0.0.1,127.0.0.1 --node-index 0 --membership-directory membership \
  --run-directory run --checkpoint-directory "${directories[0]}" -- ./program 100 50000 65536 </dev/null >>job.log 2>&1 &
if [[ $mode == control ]]; then sleep 8; else sleep 34; fi
fsfreeze --unfreeze disk
wait_for_job
grep -v '^STEP' job.log | cut -c 1-300
((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status, although the backup's disk returned intact"
finish_test 0 "PASS: the recovery waited for the disk"
