#!/bin/bash
# The wrapper saves its standard output in descriptor 3, and redirects that of the program.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario 'exec 3>&1 >log.$TIDEMARK_RANK; ./program'
check_lines log.1
