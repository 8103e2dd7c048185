#!/bin/bash
# A thread of rank 1 finds its input with glob() or Path.resolve(). The rank writes an output into the same directory, and
# its node is killed before the next barrier. `run.sh control` kills it too, but the thread opens the input by its name.
# In the scenario `count`, the thread also counts the outputs before each next one, which only the result shows.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python
install "$source_directory/solver.py" program

scenarios=(glob resolve count)
[ "$mode" = control ] && scenarios=(name)
for scenario in "${scenarios[@]}"; do mode=trigger run_scenario 42 program "$scenario"; done

finish_scenarios "a protected, deterministic rank was lost because it had created a file beside its input"
