#!/bin/bash
# Each job must have the exact output, or else name the loss and exit with 1.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"

# Usage: check_wrapper WRAPPER FILE EXTRA_LINE MESSAGE. FILE must have rank 1's lines, and EXTRA_LINE.
check_wrapper() {
  rm -rf run ready continue log.?
  run_scenario "$1"
  ((job_status == 0)) && grep -q "$3" "$2" && grep '^line' "$2" | cmp -s expected && return
  [[ $mode != control ]] && ((job_status == 1)) && grep -q "$4" job.log ||
    finish_test 1 "BUG: $1: status $job_status without the exact output"
}
check_wrapper './program "echo child $TIDEMARK_RANK" | grep -v debug' job.log 'child 1' 'rank 1 does not repeat'
check_wrapper 'BANNER=banner ./program | tee log.$TIDEMARK_RANK' log.1 banner 'log.1, .* lacks output'
check_wrapper './program | tee -a log.$TIDEMARK_RANK' log.1 line 'log.1, .* repeats output'
finish_test 0 "PASS: no job hid a loss or a repetition"
