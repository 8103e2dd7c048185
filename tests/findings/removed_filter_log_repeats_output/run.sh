#!/bin/bash
# The wrapper removes a log, and its appending filter opens that after the restore.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario 'rm -f log.$TIDEMARK_RANK; ./program | { sleep 1; tee -a log.$TIDEMARK_RANK; }'
check_lines actual log.1
