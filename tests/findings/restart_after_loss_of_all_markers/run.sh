#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd
compile_program cc -O1 "$source_directory/../k04_restart_without_markers/program.c" -o program
run_case 172
