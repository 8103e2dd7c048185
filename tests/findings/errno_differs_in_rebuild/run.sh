#!/bin/bash
# Under --replication replay, each rank stores errno after a critical section, in a step after its audit.
# Node 1 is then killed. `run.sh control` kills it too, but the program reads errno before the acquire.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

job_options=(--replication replay)
scenario=$mode
mode=trigger run_scenario finished program "$scenario"
grep -m1 'cannot be rebuilt' job-1/messages | cut -c1-250

finish_scenarios "one crash has lost acknowledged pages, because errno differs in the rebuild"
