#!/bin/bash
# A killed node is restarted after its TMPDIR has become read-only. With `run.sh control` that stays writable.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/counter_steps.c"
health_deadline_seconds=40
mkdir tmp
TMPDIR=$PWD/tmp start_job job.log --nodes 3 --checkpoint-directory . -- ./program
wait_until_healthy 3
kill_node 1
wait_until 30 grep -q 'all shard copies are complete' job.log || finish_test 2 "NOT REACHED: the job did not recover"
[ "$mode" = control ] || mount --bind -o ro tmp tmp
tidemark restart --run-directory run --node-index 1
restart_status=$?
wait_until 15 grep -q 'node 1 joined\|node 1: .*Read-only' job.log
grep -v '^step' job.log
grep -q 'node 1 joined' job.log && ((restart_status == 0)) && finish_test 0 "PASS: the node has joined"
[[ $mode != control && $restart_status == 1 ]] && finish_test 0 "PASS: the command has reported the failure"
finish_test 1 "BUG: the node did not start, and the command has status $restart_status"
