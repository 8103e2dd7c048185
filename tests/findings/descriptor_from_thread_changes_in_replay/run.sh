#!/bin/bash
# A second thread of rank 1 opens an input. The initial thread reads and closes it, and writes an output.
# The node of rank 1 is killed. `run.sh control` kills it too, but the initial thread opens the input.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -pthread "$source_directory/program.c" -o program
echo depths >input

scenario=thread
[ "$mode" = control ] && scenario=initial
mode=trigger run_scenario depths program $scenario

finish_scenarios "a protected rank was lost, because its thread got another descriptor in the replay"
