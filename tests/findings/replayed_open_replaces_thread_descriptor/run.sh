#!/bin/bash
# A second thread of rank 1 reads an input, while the initial thread acquires a lock and then opens another file.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -pthread "$source_directory/program.c" -o program

for scenario in no_file output second_input; do run_scenario 45 program $scenario; done

finish_scenarios "a replayed open takes the descriptor through which a second thread reads"
