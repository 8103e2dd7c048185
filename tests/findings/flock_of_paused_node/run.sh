#!/bin/bash
# Rank 1 takes a flock after its last checkpoint and keeps it. Its node is then paused until the job
# has ended. --start-timeout 8 only shortens the test. `run.sh control` pauses no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

job_options=(--start-timeout 8)
inject_fault() {
  local directory=$1 attempt
  local paused_group=$(cat "$directory/run/node-1.pid")
  kill -STOP -- "-$paused_group"
  sleep 4
  touch "$directory/continue"
  for attempt in $(seq 200); do grep -q 'result\|is lost' "$directory"/{output,messages} && break; sleep 0.1; done
  kill -CONT -- "-$paused_group" 2>/dev/null
}

run_scenario finished program flock

finish_scenarios "the replay blocked on the lock of its paused predecessor, and the rank was lost"
