#!/bin/bash
# Each host has an identical copy of the terrain, which the ranks map. Node 1 is killed after its rank has printed the
# step's number. `run.sh control` kills it too, but the ranks read the file.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python numpy
install "$source_directory/solver.py" solver
source "$support_directory/local_disks.sh"

for node in 0 1 2; do "$python" -c "import numpy; numpy.save('disk-$node/terrain.npy', numpy.arange(1000))"; done
scenarios=(map remap)
[ "$mode" = control ] && scenarios=(read)
for scenario in "${scenarios[@]}"; do mode=trigger run_scenario 15 program "$scenario"; done

finish_scenarios "a protected rank was lost on a host with an identical copy of its mapped input"
