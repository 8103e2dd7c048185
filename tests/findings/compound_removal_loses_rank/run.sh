#!/bin/bash
# On another host, rank 1 removes its local files with several commands, or needs only the bytecode that Python has cached.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

run_with_input 7 refill_after_compound_command
run_with_input False removal_in_sequence
run_with_input False recreated_directory
run_with_input 7 cached_bytecode

finish_scenarios "a rank was lost that needs no lost contents"
