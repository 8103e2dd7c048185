#!/bin/bash
# The program's own seccomp filter denies a call that it never makes. The node of rank 1 is killed.
# `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

kills_unprotected_rank=yes
for scenario in clone memfd_create; do run_scenario finished program $scenario; done
finish_scenarios "the program's filter denies a system call of the restart"
