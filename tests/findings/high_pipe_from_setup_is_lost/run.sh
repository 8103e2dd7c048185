#!/bin/bash
# Rank 1 has a pipe or a socket with descriptor 990 from before tdm_init_worker.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

for scenario in pipe socket; do accepts_unprotected_rank=yes run_scenario '[data]' program $scenario; done

finish_scenarios "a protected rank loses its pipe or socket"
