#!/bin/bash
# Rank 1 removes a file that it has mapped, and fails before its next commit.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/program.c" -o program

run_scenario input program private

finish_scenarios "the rank is lost by its own unlink"
