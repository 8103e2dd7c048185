#!/bin/bash
# Rank 1 extends its arena, and its node crashes before the next commit. The restarted rank stores a clock
# reading and commits. After the recovery, its new node crashes. `run.sh control` has an arena that suffices.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
arena_size=$((1 << 20)); [[ $mode == control ]] && arena_size=$((3 << 20))
health_deadline_seconds=60

# Usage: kill_node_of_rank_one FAILURE_NAME MEMBER_COUNT
kill_node_of_rank_one() {
  wait_until 30 grep "^READY $1" output || { cat output; finish_test 2 "NOT REACHED: no $1 failure point"; }
  wait_until_healthy "$2"
  sleep 0.5
  local node
  node=$(tidemark status --json --run-directory run |
    python3 -c 'import json, sys; print(json.load(sys.stdin)["ranks"][1]["node"])')
  kill_node "$node" || finish_test 2 "NOT REACHED: node $node is not running"
  touch "$1"
}

build_program "$source_directory/program.c"
start_job output --nodes 4 --workers 4 -- ./program "$arena_size"
launcher_pid=$!
kill_node_of_rank_one first 4
kill_node_of_rank_one second 3
wait_for_launcher
check_survival done
