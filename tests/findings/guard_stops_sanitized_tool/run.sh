#!/bin/bash
# The wrapper first runs a tool that is built with AddressSanitizer.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
cc -fsanitize=address -x c -o tool - <<<'int main(void) { return 0; }' && ./tool ||
  finish_test 2 "NOT REACHED: AddressSanitizer does not work"
run_scenario './tool && ./program'
check_lines actual
