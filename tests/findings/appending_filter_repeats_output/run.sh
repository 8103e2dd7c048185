#!/bin/bash
# Workers run as `./program | tee -a log`, and the log must equal the program's output.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario './program | tee -a log.$TIDEMARK_RANK'
check_lines actual log.1
