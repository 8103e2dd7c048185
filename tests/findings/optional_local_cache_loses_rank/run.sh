#!/bin/bash
# On another host, rank 1 uses its local file only if that exists. `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

run_with_input 12345 optional_cache
run_with_input None mode_change
run_with_input 'False 5' rename
run_with_input 'input new work True' unrelated_command
run_with_input file newest_file

finish_scenarios "a rank that can continue without its local file was lost"
