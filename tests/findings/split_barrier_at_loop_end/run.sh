#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/split_barrier_loops.c"
run_case 150
