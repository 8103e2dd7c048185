#!/bin/bash
# SIGTERM interrupts a logged call of one worker, whose handler prints a message and exits.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/termination_scenarios.sh"

(flock 9 && wait_until 50 test -e job-1/continue) 9>held.lock &
wait_until 10 sh -c "! flock --nonblock held.lock true"
run_scenario 0 program print_exit_flock
run_scenario 0 program print_exit_chmod
for job in 1 2; do
  [ "$mode" = control ] || diff <(printf 'ready\nterminating\nresult: 0\n') job-$job/output || ((++failure_count))
done
finish_scenarios "one SIGTERM to a worker has ended the job, or changed its output"
