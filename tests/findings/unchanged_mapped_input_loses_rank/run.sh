#!/bin/bash
# Each host has a copy of an input, which rank 1 reads with numpy.memmap in each step. Its node is killed between two steps.
# `run.sh control` kills it too, but the mode is "r" instead of the default "r+".
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python numpy
install "$source_directory/solver.py" solver && cp "$support_directory/two_steps.py" .
source "$support_directory/local_disks.sh"

for node in 0 1 2; do printf 42 >disk-$node/input; done
mapping_mode=r+
[ "$mode" = control ] && mapping_mode=r
mode=trigger run_scenario 42 program $mapping_mode

finish_scenarios "a rank was lost when it read an input that it had never changed"
