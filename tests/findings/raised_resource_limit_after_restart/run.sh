#!/bin/bash
# Under `ulimit -S -f`, the program raises its soft limit at its start. Rank 1's node is killed.
# `run.sh control` kills nothing.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/state.c"
[[ $(ulimit -H -f) == unlimited ]] && ulimit -S -f $((1 << 30)) || finish_test 2 "NOT REACHED: the hard limit is finite"
start_job job.log --nodes 3 -- ./program
wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
sleep 0.5
[[ $mode == control ]] || kill_node 1
touch continue
wait_for_job
grep -v epoch job.log | cut -c 1-220 | head -6
((job_status == 0)) && finish_test 0 "PASS: the job finished"
finish_test 1 "BUG: one node failure ended the job with status $job_status"
