#!/bin/bash
# The program inherits /dev/null and an empty file as descriptors 950 and 951.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario "bash -c 'exec 950</dev/null 951>lock; ./program'"
check_lines actual
