#!/bin/bash
# Rank 1 gets SIGTERM. The handler runs on a second thread, prints and exits. With `run.sh control`, it runs on the
# initial thread.
source "$(dirname "$0")/../support/common.sh"
scenario_source=../sigterm_handler_on_thread_loses_rank/program.c
source "$support_directory/termination_scenarios.sh"

scenario=second_thread
[ "$mode" = control ] && scenario=initial_thread
mode=trigger run_scenario finished program $scenario
finish_scenarios "a rank whose handler of SIGTERM has printed is lost"
