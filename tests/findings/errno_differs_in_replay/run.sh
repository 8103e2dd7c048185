#!/bin/bash
# Each rank calls perror() after a barrier, for an fopen() before it. Node 1 is then killed.
# `run.sh control` kills it too, but the program saves errno around the barrier.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

scenario=unsaved
[ "$mode" = control ] && scenario=saved
mode=trigger run_scenario finished program $scenario
grep optional_forcing job-1/messages | sort | uniq -c

finish_scenarios "a protected, single-threaded rank was lost, because errno differs in its replay"
