#!/bin/bash
# The disk of the run directory is full when a killed node is restarted. The control has free space.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/counter_steps.c"
mkdir run && mount -t tmpfs -o size=1M tmpfs run || finish_test 2 "NOT REACHED: no tmpfs"
job_timeout_seconds=120 health_deadline_seconds=60
start_job job.log --nodes 3 -- ./program
wait_until_healthy 3
[[ $mode == control ]] || cat /dev/zero >run/filler
kill_node 1
wait_until 30 grep -q 'evicted node 1' job.log || finish_test 2 "NOT REACHED: node 1 was not evicted"
tidemark restart --run-directory run --node-index 1 || finish_test 0 "PASS: the command has reported a failure"
wait_until 20 grep -q 'node 1 joined' job.log && finish_test 0 "PASS: the node has joined"
grep -v '^step' job.log
finish_test 1 "BUG: the command has status 0, but the node did not start"
