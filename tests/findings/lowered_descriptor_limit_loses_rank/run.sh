#!/bin/bash
# The ranks set their soft limit of open files after tdm_init_worker.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

run_scenario finished program 1024
accepts_unprotected_rank=yes run_scenario finished program 512

finish_scenarios "a rank that counts as protected is lost"
