#!/bin/bash
# Rank 1 sets MADV_DONTFORK and MADV_DONTDUMP for a private mapping. The node of rank 1 is killed.
# `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

run_scenario 'MADV_DONTFORK 1, MADV_DONTDUMP 1' program advice
finish_scenarios "a restart resets what madvise has set"
