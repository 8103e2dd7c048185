#!/bin/bash
# All ranks try to create one path exclusively, and the one that succeeds counts itself. Node 1 is
# killed before the next commit of its ranks. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 "$source_directory/program.c" -o program

worker_count=6
accepts_lost_rank=yes

for scenario in open mkdir; do
  previous_failure_count=$failure_count
  for repetition in 1 2 3 4 5 6; do
    run_scenario 1 program $scenario
    [ $failure_count = $previous_failure_count ] && [ $SECONDS -lt 100 ] || break
  done
done

finish_scenarios "more than one rank was told that it had created the path"
