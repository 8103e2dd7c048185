#!/bin/bash
# Another program renames a directory that rank 1 has entered or opened, and creates a new one at its path.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/setup.sh"

# renamed_working_directory_loses_rank requires that the first two jobs continue.
accepts_lost_rank=yes
for scenario in before_init after_init descriptor; do run_scenario present program $scenario; done

finish_scenarios "the rank continues in another directory"
