#!/bin/bash
# A program calls dup2(1, 2) before tdm_init_worker, and prints to both streams. The node of rank 1 is killed.
# `run.sh control` kills it too, but dup2 follows tdm_init_worker.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

scenario=before_init
[ "$mode" = control ] && scenario=after_init
mode=trigger run_scenario finished program $scenario

for step in $(seq 0 39); do printf 'step %d\nwarning %d\n' "$step" "$step"; done >expected
grep -E '^(step|warning)' job-1/output | diff expected - >difference || failure_count=$((failure_count + 1))
echo "$(grep -c '^<' difference) lines are missing, and $(grep -c '^>' difference) are unexpected"
finish_scenarios "a restart has repeated output, or has separated the streams"
