#!/bin/bash
# Rank 0 is unprotected for some steps. Up to 70 s after the cause has ended, its node is killed.
# "control" uses tdm_wait_barrier in place of the split barrier.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/split_steps.c" -o split_steps
[[ $1 == control ]] && barrier_kind=plain || barrier_kind=split

timeout 170 tidemark run --nodes 3 --workers 3 --run-directory run -- ./split_steps $barrier_kind "$PWD/stop" >output 2>errors </dev/null &
launcher_pid=$!
until grep -q 'pipe closed' output; do
  ((SECONDS < 60)) || { cat errors; finish_test 2 "NOT REACHED: rank 0 did not close its pipe"; }
  sleep 0.2
done
is_rank_0_protected() {
  tidemark status --json --run-directory run 2>/dev/null |
    python3 -c 'import json, sys; sys.exit(not json.load(sys.stdin)["ranks"][0]["is_protected"])' 2>/dev/null
}
close_time=$SECONDS
until is_rank_0_protected || ((SECONDS - close_time >= 70)); do sleep 1; done
echo "killing node 0, $((SECONDS - close_time)) s after the pipe was closed"
kill_node 0
touch stop
wait $launcher_pid
status=$?
cat errors
if ((status == 0)) && grep -q finished output; then
  finish_test 0 "PASS: rank 0 regained protection and survived the crash"
fi
finish_test 1 "BUG: rank 0 stayed unprotected after the cause had ended, and one crash ended the job with status $status"
