#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
run_case 200
