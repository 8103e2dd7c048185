#!/bin/bash
# The snapshot directory has room for 3.2 generations, and the manual asks for 3. One node is killed
# while it writes its part. Later snapshots must succeed. `run.sh control` kills it between
# snapshots.
source "$(dirname "$0")/../support/common.sh"
stop_job() { kill $job_id 2>/dev/null; wait 2>/dev/null; }
cc -O2 "$source_directory/kill_writer.c" -o kill_writer || exit 2
compile_program cc -O2 "$source_directory/steps.c" -o steps
mkdir disk && mount -t tmpfs -o size=384m tmpfs disk || finish_test 2 "NOT REACHED: cannot mount a tmpfs"
health_deadline_seconds=140
start_job() {
  tidemark run --nodes 3 --run-directory run --snapshot-directory disk/snapshots "$@" -- ./steps </dev/null 2>>job.log &
  job_id=$!
  wait_until_healthy 3
}
take_snapshot() { timeout 20 tidemark snapshot --run-directory run; }
start_job
take_snapshot && take_snapshot || finish_test 2 "NOT REACHED: the first snapshots failed"
sleep 0.5
node_id=$(<run/node-1.pid)
if [[ $mode != control ]]; then
  ./kill_writer $node_id || finish_test 2 "NOT REACHED: the part was not seen"
else
  kill -KILL -- -$node_id
fi
wait_until_healthy 2
sleep 2
failure_count=0
for attempt in 1 2 3; do take_snapshot || ((++failure_count)); done
echo "after the recovery, $failure_count of 3 snapshots failed"
stop_job
start_job --resume disk/snapshots
resumed_failure_count=0
for attempt in 1 2; do take_snapshot || ((++resumed_failure_count)); done
echo "after --resume, $resumed_failure_count of 2 snapshots failed"
ls -l disk/snapshots | awk 'NR > 1 {print $5, $9}'
if ((failure_count == 3 || resumed_failure_count == 2)); then
  finish_test 1 "BUG: the abandoned parts stay, so no later snapshot fits"
fi
finish_test 0 "PASS: snapshots continue"
