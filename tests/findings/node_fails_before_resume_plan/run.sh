#!/bin/bash
# Snapshots are on each host's own disk (one directory each). Snapshot A is from two hosts, and B
# from three. In the next --resume, node 2 is killed while its slow disk (FUSE) lists the snapshots.
# `run.sh control` has the slow disk, but no kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/faulty_disk.sh"
build_program "$support_directory/restartable_steps.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
port=$((20000 + RANDOM % 10000))
mkdir -p host-0 host-1 host-2 disk/snapshots
ln -s ../disk/snapshots host-2/snapshots
start_nodes() {
  local count=$1 index hosts; shift
  hosts=$(yes 127.0.0.1 | head -$count | paste -sd,)
  : >job.log; port=$((port + 20))
  for ((index = 0; index < count; ++index)); do
    (cd host-$index && exec tidemark node --hosts $hosts --port $port --node-index $index --run-directory ../run \
      --job-id test --workers 3 --snapshot-directory snapshots "$@" -- ../program) </dev/null >>job.log 2>&1 &
    process_ids+=($!)
  done
}
run_until_snapshot() {
  start_nodes "$@"
  wait_until 40 grep -q 'starting at' job.log && barrier=$(take_snapshot) && [[ -n $barrier ]] ||
    { cat job.log; finish_test 2 "NOT REACHED: no snapshot"; }
  sleep 1
  stop_processes
}
run_until_snapshot 2; barrier_a=$barrier
run_until_snapshot 3 --resume snapshots; barrier_b=$barrier
touch faults/hung faults/hung_reads
start_nodes 3 --resume snapshots
sleep 6
[[ $mode == control ]] || kill_node 2
sleep 4
rm faults/hung faults/hung_reads
wait_until 60 grep -q 'starting at\|--resume' job.log
echo "A = $barrier_a, B = $barrier_b"; uniq job.log | cut -c 1-220
grep -q "starting at barrier $barrier_a\$" job.log && finish_test 1 "BUG: the job skipped the intact snapshot B"
grep -q "starting at barrier $barrier_b\$\|--resume" job.log && finish_test 0 "PASS: the job resumed from B, or refused"
finish_test 2 "NOT REACHED: the job neither started nor refused"
