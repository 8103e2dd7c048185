#!/bin/bash
# The wrapper's filter appends its start time to each line.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario './program | sed -u "s/\$/ at $(date +%s)/"'
sed -i 's/ at .*//' actual
check_lines actual
