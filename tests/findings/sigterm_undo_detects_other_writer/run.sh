#!/bin/bash
# An exit after SIGTERM extends a shared file with a trailer, which another rank writes too at a later time.
source "$(dirname "$0")/../support/common.sh"
scenario_source=termination_effects.c
source "$support_directory/termination_scenarios.sh"

inject_fault() {
  kill -TERM "$(pgrep -x program -P "$(cat "$1/run/node-1.pid")")"
  wait_until 30 grep -qx flushed "$1/output" || finish_test 2 "NOT REACHED: the worker has not flushed its file"
  # It exceeds the resolution of file times.
  sleep 0.1
}

# The loss of the rank is sigterm_undo_removes_equal_bytes.
accepts_lost_rank=yes
for variant in "" _coarse _tail _brief _brief_tail; do
  run_scenario 9 program shared_equal_late$variant
  [ "$(stat -c %s data-$job_count/shared.txt)" = 9 ] || ((++failure_count))
done
finish_scenarios "a restart has removed the bytes of another rank"
