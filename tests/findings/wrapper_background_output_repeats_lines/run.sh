#!/bin/bash
# A background command of the wrapper prints a line between the program's lines.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
run_scenario '[ $TIDEMARK_RANK != 1 ] || [ -e ready ] ||
  { until grep -q "^line 50 " job.log; do sleep 0.05; done; echo "tidemark monitor"; } &
  stdbuf -oL ./program' 45
check_lines actual
