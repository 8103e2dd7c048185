#!/bin/bash
# Rank 1 has read one entry of a large local directory when its node is killed. Afterwards it only closes the listing.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python numpy
install "$source_directory/solver.py" solver && cp "$support_directory/two_steps.py" .
source "$support_directory/local_disks.sh"

for node in 0 1 2; do mkdir disk-$node/tiles && touch disk-$node/tiles/{1..3000}; done
run_scenario closed program listing

finish_scenarios "a rank was lost because of a listing that it never continues"
