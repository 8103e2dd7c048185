#!/bin/bash
# The node of a Python rank gets SIGTERM, and the worker ends with a traceback.
# `run.sh control` sends no signal.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python
install "$source_directory/program.py" program

inject_fault() {
  kill -TERM "$(cat "$1/run/node-1.pid")"
  sleep 2
}

run_scenario finished program exception
finish_scenarios "one SIGTERM to a node has ended the job"
