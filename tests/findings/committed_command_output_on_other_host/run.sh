#!/bin/bash
# ../command_output_missing_on_other_host/case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
source_directory=$source_directory/../command_output_missing_on_other_host
compile_program cc -O1 -D_GNU_SOURCE -pthread "$source_directory/program.c" -o program -lm
SCENARIOS=after_commit run_case 172
