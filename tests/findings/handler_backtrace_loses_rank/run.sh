#!/bin/bash
# A handler of SIGUSR1 prints a backtrace inside a barrier, and its node is killed. `run.sh control` injects neither signal.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

inject_fault() {
  kill -USR1 "$(pgrep -x program -P "$(cat "$1/run/node-1.pid")")"
  wait_until 30 grep -q __libc_start_main "$1/messages" || finish_test 2 "NOT REACHED: the handler has not printed"
  kill -KILL -- "-$(cat "$1/run/node-1.pid")"
}

run_scenario 1 program backtrace
run_scenario 1 program unwind
finish_scenarios "the replay of a handler has printed another stack"
