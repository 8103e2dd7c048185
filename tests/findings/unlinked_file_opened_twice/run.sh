#!/bin/bash
# An unlinked scratch file is open through several open file descriptions: in several ranks, or
# twice in rank 1. The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

run_scenario '1 2 3' program several_ranks
# run_scenario kills no node while a rank is unprotected.
[ "$mode" != control ] && grep -m1 'is not protected' job-1/messages && failure_count=$((failure_count + 1))
run_scenario '[record]' program writer_and_reader

finish_scenarios "an unlinked file is not restored, or each descriptor gets a private copy"
