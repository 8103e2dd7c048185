#!/bin/bash
# The node of rank 1 gets SIGTERM, and the worker's exit flushes lines that its successor prints too.
# `run.sh control` sends no signal.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program c++ -std=c++17 -w -O1 "$source_directory/program.cpp" -o program

inject_fault() {
  kill -TERM "$(cat "$1/run/node-1.pid")"
  sleep 1
}

run_scenario '0|1|2|3|4|5' program iostream
run_scenario '0|1|2|3|4|5' program stdio
finish_scenarios "lines that were buffered at a SIGTERM do not appear exactly once"
