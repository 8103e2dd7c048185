#!/bin/bash
# A thread of rank 1 reads a directory's modification time. The rank creates a file there, and its node is killed before
# the next barrier. `run.sh control` kills it too, but the initial thread reads the time.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python
install "$source_directory/solver.py" program

scenarios=(thread each_output other_rank after_last_output)
[ "$mode" = control ] && scenarios=(initial)
for scenario in "${scenarios[@]}"; do mode=trigger run_scenario 1 program "$scenario"; done

finish_scenarios "a replayed thread saw the modification time of a later output"
