#!/bin/bash
# The wrapper merges its output streams, and the program prints through tee.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario 'exec 2>&1; ./program | tee log.$TIDEMARK_RANK'
check_lines actual log.1
