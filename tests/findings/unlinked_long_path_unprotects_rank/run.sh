#!/bin/bash
# Rank 1 has an unlinked file open, whose path exceeded PATH_MAX. The node of rank 1 is killed.
# `run.sh control` kills it too, but the file keeps its name.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python
install "$source_directory/solver.py" solver && cp "$support_directory/two_steps.py" .

scenario=unlinked
[ "$mode" = control ] && scenario=named
kills_unprotected_rank=yes mode=trigger run_scenario 42 solver $scenario
finish_scenarios "a rank with an unlinked file beyond PATH_MAX does not continue"
