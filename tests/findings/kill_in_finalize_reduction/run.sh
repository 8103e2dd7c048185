#!/bin/bash
# Kills the node of rank 0 while that rank waits in tdm_finalize_worker. "control" omits the kill.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/final_sum.c" -o final_sum

timeout 120 tidemark run --nodes 3 --workers 3 --run-directory run -- ./final_sum "$PWD/continue" >output 2>errors </dev/null &
launcher_pid=$!
is_rank_0_in_final_barrier() {
  tidemark status --json --run-directory run 2>/dev/null | python3 -c '
import json, sys
rank = json.load(sys.stdin)["ranks"][0]
sys.exit(rank["arrival_count"] != 4 or "barrier" not in rank["activity"])' 2>/dev/null
}
until is_rank_0_in_final_barrier; do
  ((SECONDS < 40)) || { cat errors; finish_test 2 "NOT REACHED: rank 0 did not arrive at the final barrier"; }
  sleep 0.2
done
[[ $1 == control ]] || kill_node 0
touch continue
wait $launcher_pid
status=$?
cat errors
sort output
if ((status == 0)) && [[ $(grep -c ': sum 3000$' output) == 3 ]]; then
  finish_test 0 "PASS: all ranks read the sum 3000"
fi
finish_test 1 "BUG: expected exit status 0 and the sum 3000 in all ranks; the exit status is $status"
