#!/bin/bash
# Rank 1 holds a flock, and its node is paused until the rank has restarted. That node is then killed, and
# the successor must hold the lock. `run.sh control` pauses no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
require_commands flock
compile_program cc -w -O1 "$source_directory/program.c" -o program

inject_fault() {
  local paused_group=$(cat "$1/run/node-1.pid") attempt
  kill -STOP -- "-$paused_group"
  for attempt in $(seq 300); do [ -e "$data_directory/restarted" ] && break; sleep 0.1; done
  kill -KILL -- "-$paused_group"
  sleep 1
  if [ ! -e "$data_directory/restarted" ] || flock -n "$data_directory/output" true; then
    echo "the restarted rank does not hold its lock"
    failure_count=$((failure_count + 1))
  fi
}

run_scenario finished program flock

finish_scenarios "the restarted rank continued without its file lock, or did not continue"
