#!/bin/bash
# A resumed job writes snapshots to node-local disks. Between two snapshots, node 2 crashes and
# rejoins. The newest generation is then damaged, and --resume must use the previous one.
# `run.sh control` has no crash.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=90
mkdir -m 700 host0 host1 host2 membership

# Usage: start_node INDEX
start_node() {
  (cd "host$1" && exec setsid tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index "$1" \
    --job-id "$job_id" --membership-directory ../membership --run-directory ../run \
    --snapshot-directory snapshots "${resume_options[@]}" -- ../program) </dev/null >>job.log 2>&1 &
}
start_nodes() { job_id=$1; for node in 0 1 2; do start_node $node; done; }
kill_nodes() { for node in 0 1 2; do kill_node $node; done; wait; rm -r run; } 2>/dev/null

resume_options=()
start_nodes first
wait_until_healthy 3
[[ $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no first snapshot"
kill_nodes

resume_options=(--resume snapshots)
start_nodes second
wait_until_healthy 3
previous_barrier=$(take_snapshot)
if [[ $mode != control ]]; then
  kill_node 2
  wait_until_healthy 2
  start_node 2
  wait_until_healthy 3
fi
newest_barrier=$(take_snapshot)
[[ $previous_barrier && $newest_barrier ]] || finish_test 2 "NOT REACHED: a snapshot has failed"
sleep 1
kill_nodes
ls host*/snapshots

truncate -s 0 host*/snapshots/barrier-"$newest_barrier"-*.part
: >job.log
start_nodes third
wait_until 30 grep -q 'starting at barrier\|no complete\|cannot resume' job.log
cat job.log
grep -q "starting at barrier $previous_barrier$" job.log ||
  finish_test 1 "BUG: the snapshot of barrier $newest_barrier has removed that of $previous_barrier"
finish_test 0 "PASS: the job resumes from the previous generation"
