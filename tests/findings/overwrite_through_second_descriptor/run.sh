#!/bin/bash
# Rank 1 writes a file, and then overwrites or truncates it by its path while the first descriptor
# stays open. Its node is killed before the next commit. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

run_scenario 'count=1;row;' program overwrite
run_scenario 'new;' program truncate
run_scenario 'new;' program open_with_truncation

finish_scenarios "the replay restored file contents that the rank had overwritten or truncated"
