#!/bin/bash
# The signal of a periodic timer is pending at a checkpoint, with five overruns. The node of rank 1 is killed.
# `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -lrt

run_scenario 'si_overrun 5, timer_getoverrun 5' program overruns
finish_scenarios "a restart loses the overruns of a timer"
