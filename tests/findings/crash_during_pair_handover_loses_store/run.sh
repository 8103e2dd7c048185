#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd
compile_program cc -O2 "$support_directory/grid_steps.c" -o worker
run_case 120
