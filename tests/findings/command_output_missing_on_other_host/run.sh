#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -D_GNU_SOURCE -pthread "$source_directory/program.c" -o program -lm
SCENARIOS="before_commit without_path" run_case 172
