#!/bin/bash
# A replay is slower than the original run, so a one-shot timer expires before its record. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

inject_fault() {
  local old_process_id=$(pgrep -x computing) deadline=$((SECONDS + 20)) process_id
  kill -KILL -- "-$(cat "$1/run/node-1.pid")"
  until process_id=$(pgrep -x computing | grep -vx "$old_process_id"); do
    ((SECONDS < deadline)) || finish_test 2 "NOT REACHED: the script has not seen the replay"
  done
  # The restore sets the timer after the name.
  sleep 0.03
  kill -STOP "$process_id"
  # It exceeds the timer's 3 s.
  sleep 3.2
  kill -CONT "$process_id"
}

run_scenario 8 program alarm
finish_scenarios "an early expiration has failed the replay"
