#!/bin/bash
# The scenario of k08_wrapper_runs_again, with a Python program in place of the wrappers.
SCRIPT_PATH=$(dirname "$0")/program.py exec "$(dirname "$0")/../k08_wrapper_runs_again/run.sh" "$@"
