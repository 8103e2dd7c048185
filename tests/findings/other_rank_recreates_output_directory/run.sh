#!/bin/bash
# Node 1 is killed while rank 0 merges the ranks' files, and then removes and creates their directory.
# `run.sh control` kills it too, but rank 0 removes only the files.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python numpy
{ echo "#!$python"; cat "$source_directory/program.py"; } >program
chmod +x program

scenario=recreate
[ "$mode" = control ] && scenario=remove
mode=trigger run_scenario 300 program $scenario

finish_scenarios "a protected Python rank was lost, because another rank has created a directory anew"
