#!/bin/bash
# Rank 1 stores readings of the time-stamp counter in pages that it does not send, and its node is killed.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program c++ -std=c++20 -O1 -DUSES_TIMESTAMPS "$source_directory/../failed_rebuild_loses_unsent_pages/program.cpp" -o program
start_launcher 100 --summary -- ./program
kill_node_at_failure_point
wait_for_launcher
((job_status != 0)) || grep -q 'replication: replay for' output || finish_test 1 "BUG: the ranks have sent diffs"
check_survival complete
