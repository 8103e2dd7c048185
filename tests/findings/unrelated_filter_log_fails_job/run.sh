#!/bin/bash
# The filter has a log open for appending, to which it copies none of the program's output.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario 'echo start >>launcher.log; ./program | cat 3>>launcher.log'
check_lines actual
