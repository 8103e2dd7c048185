#!/bin/bash
# A subprocess and the program print through a filter that buffers.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario './program "echo debug" | grep -v debug'
check_lines actual
