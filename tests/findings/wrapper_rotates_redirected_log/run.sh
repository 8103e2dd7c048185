#!/bin/bash
# The wrapper of rank 1 renames an earlier job's log, and redirects its program's output to a new one. Its node is killed.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
echo earlier >log
run_scenario '[ $TIDEMARK_RANK = 1 ] || exec ./program; mv log log.old; ./program >log'
[[ $(<log.old) == earlier ]] || finish_test 1 "BUG: the earlier job's log is lost, with status $job_status"
check_lines log
