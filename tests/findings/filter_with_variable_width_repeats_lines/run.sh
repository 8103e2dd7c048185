#!/bin/bash
# The filter appends a word to each line, which has one more letter in each run of the wrapper.
# With ACCEPTS_ERROR, it passes a third of the lines, and a job that reports the repetition and exits with 1 passes too.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
export DROPPED_LINES=${ACCEPTS_ERROR:+'/[3-9] of the/d'}
run_scenario 'printf x >>runs.$TIDEMARK_RANK; ./program | sed -u "s/\$/ at $(cat runs.$TIDEMARK_RANK)/; $DROPPED_LINES"'
[[ -v ACCEPTS_ERROR && $job_status == 1 ]] && grep -q 'rank 1 does not repeat' job.log &&
  finish_test 0 "PASS: the job reported the repetition"
sed -i "s/ at .*//; $DROPPED_LINES" actual expected
check_lines actual
