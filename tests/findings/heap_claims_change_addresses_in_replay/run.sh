#!/bin/bash
# Kills the node of rank 1 after it has claimed parts of the heap that are not adjacent, and before its
# next commit. With `run.sh control` those parts are adjacent.
source "$(dirname "$0")/../support/common.sh"
is_interleaved=1; [[ $mode == control ]] && is_interleaved=0
build_program "$source_directory/program.c"
start_job job.log --nodes 4 --workers 4 -- ./program "$is_interleaved"
has_allocations() { (($(grep -c allocated job.log) >= $1)); }
wait_for_allocations() {
  wait_until 30 has_allocations "$1" || { cat job.log; finish_test 2 "NOT REACHED: fewer than $1 allocations"; }
}
wait_for_allocations $((4 - is_interleaved))
touch start_rank_0
wait_for_allocations $((6 - is_interleaved))
touch continue_rank_1
wait_for_allocations 6
kill_node 1
touch killed
wait_for_job
cat job.log
((job_status == 0)) || finish_test 1 "BUG: one crash ended the job with status $job_status"
finish_test 0 "PASS: the job survived the crash"
