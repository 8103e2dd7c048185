#!/bin/bash
# A rank's child runs during 20 barriers. The node is killed one barrier after the child's end.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/signal_scenarios.c" -o program -lrt

expected_restart_count=1
[ "$mode" = control ] && expected_restart_count=0
run_scenario $expected_restart_count program ended_child
finish_scenarios "the commit after the end of the child did not protect the rank"
