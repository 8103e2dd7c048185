#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -D_GNU_SOURCE -pthread "$support_directory/counter_steps.c" -o program -lm
run_case 172
