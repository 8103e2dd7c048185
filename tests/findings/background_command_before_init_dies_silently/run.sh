#!/bin/bash
# A rank starts a background command before tdm_init_worker. Its node is killed if the rank counts as protected.
# In `run.sh control` the command starts after tdm_init_worker.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"
accepts_unprotected_rank=yes

scenario=before_init
[ "$mode" = control ] && scenario=after_init
mode=trigger run_scenario present program $scenario

finish_scenarios "the background command of a protected rank has ended without its result"
