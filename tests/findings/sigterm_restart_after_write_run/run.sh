#!/bin/bash
# One worker gets SIGTERM between two consecutive writes to a file. No process fails.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

inject_fault() { kill -TERM "$(pgrep -x program -P "$(cat "$1/run/node-1.pid")")"; }

expected_signal_count=1
[ "$mode" = control ] && expected_signal_count=0
run_scenario $expected_signal_count program ""
finish_scenarios "one handled SIGTERM has ended a job that should have stopped by agreement"
