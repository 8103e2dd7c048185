#!/bin/bash
# Three `tidemark node` processes get SIGTERM, as at the end of an allocation, and continue with
# --resume. That happens twice. `run.sh control` omits --membership-directory.
source "$(dirname "$0")/../support/common.sh"
store_options=(--membership-directory membership); [[ ${1:-} == control ]] && store_options=()
node_ids=()
stop_nodes() { kill "${node_ids[@]}" 2>/dev/null; wait; }
compile_program cc -O2 "$source_directory/steps.c" -o steps
port=$((20000 + RANDOM % 10000))
# Returns 0 once the job has written a snapshot, and 1 if all nodes have exited before.
run_allocation() {
  node_ids=()
  for index in 0 1 2; do
    tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --port $port --node-index $index "${store_options[@]}" \
      --snapshot-directory snapshots --snapshot-interval 0.5 "$@" -- ./steps </dev/null 2>node-$index.log &
    node_ids+=($!)
  done
  until grep -qs 'wrote the snapshot' node-?.log; do
    [[ -n $(jobs -r) ]] || { wait; cat node-0.log; return 1; }
    ((SECONDS < 160)) || finish_test 2 "NOT REACHED: timeout"
    sleep 0.2
  done
  stop_nodes; grep -h 'wrote the snapshot' node-?.log | tail -1; rm node-?.log
}
run_allocation || finish_test 2 "NOT REACHED: the job did not start"
run_allocation --resume snapshots || finish_test 1 "BUG: the first --resume is refused"
run_allocation --resume snapshots && finish_test 0 "PASS: each --resume has continued"
run_allocation --resume snapshots && finish_test 1 "BUG: the second --resume is refused once"
finish_test 1 "BUG: the second --resume is refused, and so is the same line once more"
