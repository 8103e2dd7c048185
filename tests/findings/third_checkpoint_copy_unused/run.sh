#!/bin/bash
# Four nodes with --replicas 3. The checkpoint disk of node 1 hangs for good, and node 0 crashes.
# WRAPPER is a command that starts the program and waits for it.
# In the control, node 1 crashes instead of its disk hanging.
source "$(dirname "$0")/../support/common.sh"
require_commands fsfreeze mkfs.ext4
compile_program cc -O1 "$support_directory/grid_steps.c" -o program
mount_freezable_disk 256M
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=40
mkdir -m 700 membership
for node in 0 1 3 2; do
  checkpoint_directory=$work_directory
  ((node != 1)) || checkpoint_directory=$work_directory/disk
  setsid timeout 120 tidemark node --hosts 127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5 --node-index $node --replicas 3 \
    --membership-directory membership --run-directory run --unavailable-timeout 45 \
    --checkpoint-directory "$checkpoint_directory" -- ${WRAPPER-timeout --foreground 600} ./program 200 50000 65536 </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait_until_healthy 4
sleep 1
if [[ $mode == control ]]; then
  kill_node 1
else
  fsfreeze --freeze disk || finish_test 2 "NOT REACHED: fsfreeze has failed"
fi
kill_node 0
[[ -n ${THAW_PATTERN:-} ]] && wait_until 100 grep -q "$THAW_PATTERN" job.log && fsfreeze --unfreeze disk
wait_for_job
grep -v '^STEP' job.log | cut -c 1-300
((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status, although node 2 had rank 0's checkpoint"
finish_test 0 "PASS: the job finished"
