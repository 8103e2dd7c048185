#!/bin/bash
# A thread of rank 1 begins a listing before a barrier and finishes it afterwards. The rank removes the files, and its
# node is killed. `run.sh control` kills it too, but the thread finishes the listing before the barrier.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python
install "$source_directory/solver.py" program

scenario=partial
[ "$mode" = control ] && scenario=complete
mode=trigger run_scenario 200 program $scenario

finish_scenarios "a replayed thread's listing lacked the files that the rank removed later"
