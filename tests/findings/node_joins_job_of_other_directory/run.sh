#!/bin/bash
# Each of three hosts runs the same `tidemark node` line in the directories case-1, case-2 and case-3.
# Node 2 is killed once, during case 1. The control omits the kill. The mode "job-id" kills it, but
# gives each case its own --job-id.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd
build_program "$source_directory/sum_inputs.c"
export TIDEMARK_SECRET=$(head -c 32 /dev/urandom | base64)
for number in 1 2 3; do mkdir case-$number && echo $((10 ** number)) >case-$number/input; done
touch case-2/stop case-3/stop

run_cases() {
  local node_index=$1 number options=()
  for number in 1 2 3; do
    cd "$work_directory/case-$number" || return
    [[ $mode == job-id ]] && options=(--job-id case-$number)
    timeout 40 tidemark node --hosts 127.0.0.2,127.0.0.3,127.0.0.4 --node-index "$node_index" --start-timeout 15 \
      --run-directory "$PWD/run" "${options[@]}" -- ../program >>job.log 2>&1
    echo $? >"status-$node_index"
  done
}
for node_index in 0 1 2; do run_cases $node_index & process_ids+=($!); done
cd case-1 || exit 2
health_deadline_seconds=30
wait_until_healthy 3
if [[ $mode != control ]]; then
  kill_node 2
  wait_until 10 grep 'copies are complete' job.log || finish_test 2 "NOT REACHED: no recovery"
  wait_until 6 grep 'node 2 joined' job.log && wait_until_healthy 3
fi
touch stop
cd ../case-2 || exit 2
wait_until 60 test -s status-0 || finish_test 2 "NOT REACHED: case 2 did not end"
tail ../case-[12]/job.log
result=$(grep '^sum' job.log)
[[ $(<status-0) == 0 && $result != "sum 300" ]] && finish_test 1 "BUG: case 2 exited with 0 and printed '$result' instead of 'sum 300'"
finish_test 0 "PASS: case 2 exited with $(<status-0) and printed '$result'"
