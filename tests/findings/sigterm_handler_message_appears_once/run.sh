#!/bin/bash
# One worker gets SIGTERM, prints a message and exits. In the last job its node gets the signal.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/termination_scenarios.sh"

run_scenario 0 program print_exit
run_scenario 0 program print
run_scenario 0 program print_event
inject_fault() {
  kill -TERM "$(cat "$1/run/node-1.pid")"
  sleep 0.5
}
run_scenario 0 program print_exit
for job in 1 4; do
  [ "$mode" = control ] || diff <(printf 'ready\nterminating\nresult: 0\n') job-$job/output || ((++failure_count))
done
finish_scenarios "one SIGTERM to a worker has ended the job, or changed its output"
