#!/bin/bash
# Rank 1 reads its history file through a mapping, and appends to, rewrites or renames it. Its node is killed before the
# next barrier.
# `run.sh control` kills it too, but the rank reads the file without a mapping.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python numpy
install "$source_directory/solver.py" program

scenarios=(map rewrite rename)
[ "$mode" = control ] && scenarios=(read)
for scenario in "${scenarios[@]}"; do mode=trigger run_scenario 15 program "$scenario"; done

finish_scenarios "a protected rank was lost because of its own change of a file that it had unmapped"
