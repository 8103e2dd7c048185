#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
run_case 250
