#!/bin/bash
# Three nodes write a snapshot to their own disks (one directory each). The job is stopped, one disk is lost, and the job
# is resumed. `run.sh control` loses no disk.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef

# Usage: start_nodes OPTION...
start_nodes() {
  local index
  : >job.log
  for index in 0 1 2; do
    mkdir -p host-$index
    env -C host-$index tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index --job-id test \
      --run-directory ../run --snapshot-directory snapshots "$@" -- ../program </dev/null >>job.log 2>&1 &
    process_ids+=($!)
  done
  wait_until 40 grep -q 'starting at\|no complete snapshot' job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
}

start_nodes --port 20000
barrier_count=$(take_snapshot)
stop_processes
[ -n "$barrier_count" ] || finish_test 2 "NOT REACHED: no snapshot"
[ "$mode" = control ] || rm -r host-1
start_nodes --port 20020 --resume snapshots
sort -u job.log | cut -c 1-250
grep -qx "starting at barrier $barrier_count" job.log || finish_test 1 "BUG: the loss of one disk has lost the snapshot"
finish_test 0 "PASS: the job has resumed"
