#!/bin/bash
# A rolling restart under `tidemark node`: kill a node, run its line again, wait until `status` says
# healthy, and go on to the next. The control waits 1 s before it asks.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
health_deadline_seconds=170

start_node() {
  tidemark node --hosts "$(seq -s, -f 127.0.0.1:%g 7000 7003)" --node-index "$1" --run-directory run \
    -- ./program >>job.log 2>&1 </dev/null &
  process_ids[$1]=$!
}
get_status() { tidemark status --run-directory run --json 2>/dev/null; }
get_epoch() { sed -n 's/.*"epoch":\([0-9]*\).*/\1/p' <<<"$1"; }

for node in 0 1 2 3; do start_node $node; done
for node in 1 2 3 1 2 3 1 2 3 1 2 3; do
  wait_until_healthy 4
  sleep 1.5
  wait_until_healthy 4
  epoch=$(get_epoch "$(get_status)")
  { kill_node $node; wait "${process_ids[node]}"; } 2>/dev/null
  start_node $node
  [ "$mode" = trigger ] || sleep 1
  status=$(get_status)
  [[ $status == *'"state":"healthy"'* && $(get_epoch "$status") == "$epoch" ]] || continue
  echo "node $node was killed and restarted; epoch $epoch still: $(grep -o '"replication":{[^}]*}' <<<"$status")"
  kill_node $((node % 3 + 1))
  wait_until 8 grep 'every copy' job.log
  echo "after the next node's kill: $(grep -m 1 'every copy' job.log)"
  finish_test 1 "BUG: status counted the copies of a killed node"
done
finish_test 0 "PASS: status was healthy only after each recovery"
