#!/bin/bash
# Rank 1 prints an address from dlsym(), and its node is killed. `run.sh control` kills nothing.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/plugin.c"
echo 'void run_kernel(void) {}' | cc -shared -fPIC -x c - -o kernel.so || finish_test 2 "NOT REACHED: no library"
start_job job.log --nodes 3 -- ./program
wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
sleep 0.5
[[ $mode == control ]] || kill_node 1
touch continue
wait_for_job
grep -v epoch job.log | cut -c 1-220 | head -6
((job_status == 0)) && finish_test 0 "PASS: the job finished"
finish_test 1 "BUG: one node failure ended the job with status $job_status"
