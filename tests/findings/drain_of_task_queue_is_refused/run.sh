#!/bin/bash
# A node with two ranks of a task queue is drained. One of them commits only every 3 s, and no barrier follows.
# The control omits the barrier at the program's start.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
job_timeout_seconds=200
arguments=()
[[ $mode == control ]] && arguments=(omit_barrier)
start_job job.log --nodes 3 --workers 6 -- ./program "${arguments[@]}"
has_started_tasks() { (($(grep -c TASK job.log) >= $1)); }
wait_until 40 has_started_tasks 2 || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
start_seconds=$SECONDS
timeout "${DRAIN_TIMEOUT_SECONDS:-40}" tidemark drain --run-directory run --node-index 0
drain_status=$?
drain_seconds=$((SECONDS - start_seconds))
touch end
wait_for_job
grep -v TASK job.log | cut -c 1-250
((drain_status == 0)) || finish_test 1 "BUG: tidemark drain has status $drain_status after $drain_seconds s"
((job_status == 0)) || finish_test 1 "BUG: the job has status $job_status"
finish_test 0 "PASS: the drain took $drain_seconds s"
