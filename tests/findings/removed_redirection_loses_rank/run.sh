#!/bin/bash
# The wrapper removes a log, and appends the program's output to it.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario 'rm -f log.$TIDEMARK_RANK; ./program >>log.$TIDEMARK_RANK'
check_lines log.1
