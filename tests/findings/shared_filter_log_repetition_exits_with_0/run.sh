#!/bin/bash
# The wrapper truncates a log, to which a filter and the program's standard error append.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario ': >log.$TIDEMARK_RANK; exec >>log.$TIDEMARK_RANK 2>&1; ./program | cat'
((job_status == 1)) && grep -q 'log.1, which a filter of rank 1 writes, repeats' job.log &&
  finish_test 0 "PASS: the job reported the repetition"
check_lines log.1
