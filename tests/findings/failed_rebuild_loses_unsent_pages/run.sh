#!/bin/bash
# Rank 1 cannot be replayed, and its node is killed. A survivor then reads its committed pages. The control sends diffs.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program c++ -std=c++20 -O1 "$source_directory/program.cpp" -o program
start_launcher 50 --replication "$([[ $mode == control ]] && echo diffs || echo auto)" -- ./program
kill_node_at_failure_point
wait_for_launcher
[[ $result == complete ]] && finish_test 0 "PASS: a survivor has read the committed pages"
finish_test 1 "BUG: the committed pages of rank 1 are lost, with status $job_status"
