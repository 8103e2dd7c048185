#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands nft
build_program "$support_directory/counter_steps.c"
run_case 150
