#!/bin/bash
# Job 1: with --max-replay-time 1, the ranks must keep taking checkpoints. Job 2: with default
# settings, rank 0 must regain protection after one subprocess, and survive a crash. "control"
# computes outside the critical section, so that no checkpoint request meets a condition wait.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/take_turns.c" -o take_turns
[[ $1 == control ]] && location=outside || location=inside
get_rank_field() {
  tidemark status --json --run-directory run 2>/dev/null |
    python3 -c "import json, sys; print(*(rank['$1'] for rank in json.load(sys.stdin)['ranks']))" 2>/dev/null
}
failures=

timeout 60 tidemark run --nodes 3 --workers 2 --max-replay-time 1 --run-directory run -- ./take_turns $location none "$PWD/stop" >output 2>errors </dev/null &
launcher_pid=$!
sleep 15
read -ra earlier_counts < <(get_rank_field checkpoint_count)
sleep 15
read -ra later_counts < <(get_rank_field checkpoint_count)
touch stop
wait $launcher_pid && ((${#earlier_counts[@]} == 2 && ${#later_counts[@]} == 2)) || { cat errors; finish_test 2 "NOT REACHED: job 1 did not run"; }
echo "job 1: checkpoints per rank after 15 s: ${earlier_counts[*]}; after 30 s: ${later_counts[*]}"
((later_counts[0] > earlier_counts[0] && later_counts[1] > earlier_counts[1])) || failures+=" a rank stopped taking checkpoints;"

rm -rf stop run
timeout 120 tidemark run --nodes 3 --workers 2 --run-directory run -- ./take_turns $location subprocess "$PWD/stop" >output 2>errors </dev/null &
launcher_pid=$!
until grep -q 'subprocess ended' output; do
  ((SECONDS < 70)) || { cat errors; finish_test 2 "NOT REACHED: rank 0 did not run its subprocess"; }
  sleep 0.2
done
end_time=$SECONDS
sleep 1
until [[ $(get_rank_field is_protected) == 'True True' ]] || ((SECONDS - end_time >= 60)); do sleep 1; done
echo "job 2: killing the node of rank 0, $((SECONDS - end_time)) s after the subprocess ended"
kill -KILL -- "-$(cat "run/node-$(get_rank_field node | cut -d' ' -f1).pid")"
touch stop
kill_time=$SECONDS
until grep -q finished output || grep -q 'is lost' errors || ((SECONDS - kill_time >= 40)); do sleep 0.2; done
grep -q finished output || failures+=" rank 0 of job 2 did not survive one crash;"
cat errors
[[ -z $failures ]] && finish_test 0 "PASS: checkpoints continued, and rank 0 survived the crash"
finish_test 1 "BUG:$failures"
