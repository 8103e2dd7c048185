#!/bin/bash
# An exit after SIGTERM extends a shared file, and another rank then writes to a header before that extension.
source "$(dirname "$0")/../support/common.sh"
scenario_source=termination_effects.c
source "$support_directory/termination_scenarios.sh"

inject_fault() {
  kill -TERM "$(pgrep -x program -P "$(cat "$1/run/node-1.pid")")"
  wait_until 30 grep -qx flushed "$1/output" || finish_test 2 "NOT REACHED: the worker has not flushed its file"
  # It exceeds the resolution of file times.
  sleep 0.1
}

run_scenario 9 program shared_header_late
finish_scenarios "a write outside the extension has ended the job"
