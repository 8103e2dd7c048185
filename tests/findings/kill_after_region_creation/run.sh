#!/bin/bash
# Kills the node of rank 1 inside a critical section in which that rank has created a region.
# "control" omits the kill.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/named_segments.c" -o named_segments

timeout 120 tidemark run --nodes 3 --workers 3 --run-directory run -- ./named_segments "$PWD" >output 2>errors </dev/null &
launcher_pid=$!
wait_for_lock_state() {
  until tidemark status --json --run-directory run 2>/dev/null |
    python3 -c "import json, sys; ranks = json.load(sys.stdin)['ranks']; sys.exit(not ($1))" 2>/dev/null; do
    ((SECONDS < 50)) || { cat errors; finish_test 2 "NOT REACHED: $1"; }
    sleep 0.2
  done
}
wait_for_lock_state "ranks[1]['held_locks'] and ranks[1]['activity'] == 'computing'"
touch start_others
wait_for_lock_state "ranks[0]['awaited_lock'] and ranks[2]['awaited_lock']"
[[ $1 == control ]] || kill_node 1
touch release_rank_1
wait $launcher_pid
status=$?
cat errors output
if ((status == 0)) && grep -qx 'sum 6000' output; then
  finish_test 0 "PASS: the sum is 6000"
fi
finish_test 1 "BUG: expected exit status 0 and the sum 6000; the exit status is $status"
