#!/bin/bash
# The wrapper writes the header of a log, to which its filter then appends.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario 'echo header >log.$TIDEMARK_RANK; ./program | tee -a log.$TIDEMARK_RANK'
tail -n +2 log.1 >rows
check_lines actual rows
