#!/bin/bash
# All nodes of a job with --resume hang, and are killed and restarted in turn.
# The control does the same to a job without --resume.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/printed_steps.c"
health_deadline_seconds=60
options=(--nodes 3 --snapshot-directory snapshots)
if [[ $mode != control ]]; then
  start_job job.log "${options[@]}" -- ./program
  wait_until_healthy 3
  [[ -n $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no first snapshot"
  stop_processes
  options+=(--resume snapshots)
fi
start_job job.log "${options[@]}" -- ./program
wait_until_healthy 3
wait_until 30 eval '(($(grep -c STEP job.log) >= 150))' && [[ -n $(take_snapshot) ]] ||
  finish_test 2 "NOT REACHED: no snapshot after 150 steps"
for node_index in 0 1 2; do kill -STOP -- "-$(cat run/node-$node_index.pid)"; done
touch stop
for node_index in 0 1 2; do
  kill_node $node_index
  tidemark restart --run-directory run --node-index $node_index
done
wait_for_job
tail -8 job.log | tr -s ' '
((job_status == 1)) && finish_test 0 "PASS: the job ended with status 1"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job ended with status $job_status"
grep -qx RESULT job.log && finish_test 0 "PASS: the job printed its result"
finish_test 1 "BUG: the job exited with 0, and its result is missing from the output"
