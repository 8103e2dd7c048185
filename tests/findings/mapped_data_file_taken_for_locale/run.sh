#!/bin/bash
# Rank 1 maps a data file read-only, and its node is killed. Rank 0 then updates the file between two
# barriers. `run.sh control` does the same with another file name.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

names=(LC_Type1.bin ocean.so.2020.bin)
[ "$mode" = control ] && names=(land_cover.bin)
for name in "${names[@]}"; do mode=trigger run_scenario 2 program "$name"; done

finish_scenarios "the restarted rank reads outdated contents through its mapping, and the status is 0"
