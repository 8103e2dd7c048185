#!/bin/bash
# Another process updates a host's own file, which rank 1 has mapped. The rank reads the new value and prints a line, and
# its node is killed. `run.sh control` kills it too, but the rank reads the file without a mapping.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python
install "$source_directory/solver.py" solver
source "$support_directory/local_disks.sh"

for node in 0 1 2; do echo 1 >disk-$node/forcing; done
(wait_until 60 test -e request && for node in 0 1 2; do echo 2 1<>disk-$node/forcing; done && touch response) &
scenario=read
# The loss of the rank is updated_host_mapping_loses_rank.
[ "$mode" = control ] || scenario=map accepts_lost_rank=${ACCEPTS_LOST_RANK:-yes}
mode=trigger run_scenario 2 program $scenario

finish_scenarios "a replay failed, or read a mapping's contents from before its update"
