#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$support_directory/counter_steps.c" -o program
run_case 172
