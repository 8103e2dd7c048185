#!/bin/bash
# The checkpoint disk of node 1, which runs five threaded ranks, is frozen. The job must run again
# within 70 s. In `run.sh control` the ranks have no second thread.
source "$(dirname "$0")/../support/common.sh"
require_commands fsfreeze mkfs.ext4
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
mount_freezable_disk 1G
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=40
mkdir -m 700 membership
directories=("$work_directory" "$work_directory/disk")
if [[ $mode == control ]]; then arguments=(); else arguments=(thread); fi
for node in 0 1; do
  setsid tidemark node --hosts 127.0.0.1,127.0.0.1 --node-index $node --workers 10 --membership-directory membership \
    --run-directory run --checkpoint-directory "${directories[node]}" --max-replay-time 2 \
    -- ./program "${arguments[@]}" </dev/null >>job.log 2>&1 &
done
has_steps() { (($(grep -c '^step' job.log) >= $1)); }
wait_until_healthy 2
wait_until 30 has_steps 5 || finish_test 2 "NOT REACHED: the job does not run"
fsfreeze --freeze disk || finish_test 2 "NOT REACHED: fsfreeze has failed"
sleep 10
wait_until 60 has_steps $(($(grep -c '^step' job.log) + 10)); status=$?
grep -v '^step' job.log | cut -c 1-200
((status == 0)) || finish_test 1 "BUG: the job is still stalled after 70 s"
finish_test 0 "PASS: the job runs again"
