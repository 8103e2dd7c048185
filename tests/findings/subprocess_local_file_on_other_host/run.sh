#!/bin/bash
# A subprocess of rank 1 writes a local file before its node is killed, or reads one afterwards.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

accepts_lost_rank=yes
run_scenario 1 program unnamed_output
run_scenario 12345 program unnamed_input

finish_scenarios "a rank or its subprocess has continued without a local file"
