#!/bin/bash
# Rank 1 has a file open whose path exceeds PATH_MAX and has a newline. The node of rank 1 is killed.
# `run.sh control` kills it too, but the path has no newline.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python
install "$source_directory/solver.py" solver && cp "$support_directory/two_steps.py" .

scenario=newline
[ "$mode" = control ] && scenario=space
kills_unprotected_rank=yes mode=trigger run_scenario 42 solver $scenario
finish_scenarios "a rank with a newline in a path beyond PATH_MAX does not continue"
