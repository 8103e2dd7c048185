#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -D_GNU_SOURCE -pthread -fopenmp "$source_directory/program.c" -o program
run_case 150
