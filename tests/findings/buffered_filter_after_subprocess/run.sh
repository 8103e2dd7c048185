#!/bin/bash
# The program calls system() once, and prints through a filter that buffers.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario './program true | grep -v debug'
check_lines actual
