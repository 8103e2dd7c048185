#!/bin/bash
# The program runs under flock(1), and inherits the locked descriptor.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
job_timeout_seconds=40 run_scenario 'flock lock.$TIDEMARK_RANK ./program'
check_lines actual
