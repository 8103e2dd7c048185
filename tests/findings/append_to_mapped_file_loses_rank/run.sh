#!/bin/bash
# Rank 1 appends to its history file while that is mapped. Its node is killed before the next barrier.
# `run.sh control` kills it too, but the rank unmaps the file first.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python numpy
install "$source_directory/../mapped_output_file_loses_rank/solver.py" program

scenario=keep
[ "$mode" = control ] && scenario=map
mode=trigger run_scenario 15 program $scenario

finish_scenarios "a protected rank was lost because of its own append to a mapped file"
