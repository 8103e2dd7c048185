#!/bin/bash
# The filter appends a number to each line, which has one more digit in each run of the wrapper.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario 'printf 1 >>runs.$TIDEMARK_RANK; ./program | sed -u "s/\$/ at $(cat runs.$TIDEMARK_RANK)/"'
sed -i 's/ at .*//' actual
check_lines actual
