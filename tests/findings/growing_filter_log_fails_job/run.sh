#!/bin/bash
# The filter appends one line of its own to a log when the program has exited.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario 'echo start >>launcher.log; ./program | { cat; echo end >&3; } 3>>launcher.log'
check_lines actual
