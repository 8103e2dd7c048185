#!/bin/bash
# A thread writes a file in each step, so each commit checkpoint extends one that was deselected. The backup's copy
# must have each step's store, also those to pages that had been unchanged for several steps.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program

expected_result="0 1"
[ "$mode" = control ] && expected_result="0 0"
run_scenario "$expected_result" program writer
finish_scenarios "the restored rank lacks a store"
