#!/bin/bash
# Rank 2 is killed twice. Node 2 is then paused, and the other nodes crash. Their lines report the lost job, and then start a
# new one. Node 2 wakes, joins that job, and takes a rank. `run.sh control` replaces the paused process instead of waking it.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=45

start_node() {
  tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $1 --run-directory run --start-timeout 3 -- ./program \
    </dev/null >>job.log 2>&1 &
  node_ids[$1]=$!
}
get_rank_value() {
  tidemark status --json --run-directory run | python3 -c "import json, sys; print(json.load(sys.stdin)['ranks'][2]['$1'])"
}
is_rank_on_node_2() { [ "$(get_rank_value node)" = 2 ]; }
count_lines() { grep -c '^rank 0 step' job.log; }
has_line_count() { (($(count_lines) >= $1)); }
has_exited() { ! kill -0 "${node_ids[$1]}"; }
# Usage: wait_for_success INDEX
wait_for_success() {
  wait_until 20 has_exited $1 && wait "${node_ids[$1]}" && return
  tidemark status --run-directory run
  grep -v '^rank' job.log
  return 1
}
wait_for_steps() { wait_until 20 has_line_count $(($(count_lines) + 20)); }

for index in 0 1 2; do start_node $index; done
wait_until_healthy 3
for _ in 1 2; do
  wait_for_steps && kill -KILL "$(get_rank_value process_id)" || finish_test 2 "NOT REACHED: rank 2 has not restarted"
done
wait_for_steps || finish_test 2 "NOT REACHED: the first job has stalled"
kill -STOP -- "-${node_ids[2]}"
wait_for_steps || finish_test 2 "NOT REACHED: node 2 is not evicted"
kill -STOP -- "-${node_ids[0]}" "-${node_ids[1]}"
kill_node 0; kill_node 1
wait "${node_ids[0]}" "${node_ids[1]}" 2>/dev/null
start_node 0; start_node 1
wait_until 20 has_exited 0 && wait_until 20 has_exited 1 && grep -q 'Run the command again' job.log ||
  finish_test 2 "NOT REACHED: the first job is not reported as lost"

: >job.log
start_node 0; start_node 1
wait_for_steps || finish_test 2 "NOT REACHED: the second job has not started"
if [ "$mode" = control ]; then
  kill_node 2; wait "${node_ids[2]}" 2>/dev/null; start_node 2
else
  kill -CONT -- "-${node_ids[2]}"
fi
has_node_2_rank_or_exited() { is_rank_on_node_2 || has_exited 2; }
wait_until 20 has_node_2_rank_or_exited || finish_test 2 "NOT REACHED: node 2 has neither taken a rank nor exited"
# A node that exits instead of joining does no harm.
if ! wait_for_steps; then
  tidemark status --run-directory run
  finish_test 1 "BUG: the second job has made no progress for 20 s"
fi
touch finish
wait_for_success 0 || finish_test 1 "BUG: the second job has failed"
tidemark output --run-directory run >output.log
(($(grep -c '^rank 2' output.log) == $(grep -c '^rank 0' output.log))) || finish_test 1 "BUG: rank 2 lacks lines"
finish_test 0 "PASS: the second job has finished"
