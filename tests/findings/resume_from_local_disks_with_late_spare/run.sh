#!/bin/bash
# Three nodes and a spare write snapshots to their own disks (one directory each). The spare takes
# over a failed node's rank, so it has a part of the newest snapshot. All four then start again with
# --resume, the spare 6 s after the others (--start-timeout is 60 s). `run.sh control` starts the
# spare first.
source "$(dirname "$0")/../support/common.sh"
node_ids=()
stop_nodes() { kill "${node_ids[@]}" 2>/dev/null; wait 2>/dev/null; }
compile_program cc -O2 "$source_directory/steps.c" -o steps
port=$((20000 + RANDOM % 10000))
start_node() {
  local index=$1; shift
  mkdir -p host-$index
  (cd host-$index && exec tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --spares 1 --port $port \
    --node-index $index --job-id test --run-directory ../run --snapshot-directory snapshots "$@" -- ../steps) </dev/null 2>>job.log &
  node_ids[index]=$!
}
health_deadline_seconds=80
for index in 3 0 1 2; do start_node $index; done
wait_until_healthy 4
older_barrier=$(take_snapshot)
{ kill -KILL -- -${node_ids[1]}; wait ${node_ids[1]}; } 2>/dev/null
until tidemark status --json --run-directory run 2>/dev/null | grep -q '"node":3,"process_id"'; do
  ((SECONDS < 80)) || { cat job.log; finish_test 2 "NOT REACHED: the spare has taken no rank"; }
  sleep 0.2
done
wait_until_healthy 3
sleep 1
newest_barrier=$(take_snapshot)
[[ -n $older_barrier && -n $(find host-3/snapshots -name "barrier-$newest_barrier-*.part" -size +0) ]] ||
  finish_test 2 "NOT REACHED: the spare has no part"
echo "confirmed snapshots: barriers $older_barrier and $newest_barrier"
stop_nodes; : >job.log
[[ $mode == control ]] && start_node 3 --resume snapshots
for index in 0 1 2; do start_node $index --resume snapshots; done
[[ $mode == control ]] || { sleep 6; start_node 3 --resume snapshots; }
until grep -q 'starting at barrier' job.log || [[ -z $(jobs -r) ]] || ((SECONDS > 160)); do sleep 0.2; done
cat job.log
grep -q "starting at barrier $newest_barrier\$" job.log && finish_test 0 "PASS: resumed from the newest snapshot"
finish_test 1 "BUG: the job did not resume from barrier $newest_barrier, whose parts are all on its hosts"
