#!/bin/bash
# Node 1 crashes, and its ranks 2 and 3 are to move to the spare. Rank 2 reaches each barrier long before
# rank 3. `run.sh control` gives both the same work.
source "$(dirname "$0")/../support/common.sh"
is_balanced=0; [[ $mode == control ]] && is_balanced=1
build_program "$source_directory/program.c"
job_timeout_seconds=90 start_job job.log --nodes 3 --spares 1 --workers 6 -- ./program "$is_balanced"
wait_until 30 grep -q "step 0" job.log || { cat job.log; finish_test 2 "NOT REACHED: no first step"; }
sleep 0.5
kill_node 1
wait_until 20 grep -q "moving ranks" job.log || { cat job.log; finish_test 2 "NOT REACHED: no move began"; }
has_move_ended() { sed -n '/moving ranks to/,$p' job.log | grep -q "copies are complete"; }
wait_until 50 has_move_ended || { cat job.log; finish_test 1 "BUG: the move did not end within 50 s"; }
cat job.log
grep -q "move of ranks is cancelled" job.log && finish_test 1 "BUG: the move stalled the job, and was cancelled"
finish_test 0 "PASS: the ranks have moved"
