#!/bin/bash
# Every checkpoint at a commit fits the checkpoint directory, but the one before an output does not.
# Node 1 is killed ten barriers later. The control omits that output.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
mkdir checkpoints && mount -t tmpfs -o size=180M tmpfs checkpoints || finish_test 2 "NOT REACHED: no tmpfs"
job_options=(--checkpoint-directory "$PWD/checkpoints")
kills_unprotected_rank=yes
if [[ $mode == control ]]; then
  mode=trigger run_scenario '' program silent
else
  run_scenario 1 program printing
fi
head -n 3 job-1/messages | cut -c 1-250
finish_scenarios "a failed interval checkpoint has ended the rank's protection"
