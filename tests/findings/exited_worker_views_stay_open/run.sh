#!/bin/bash
# Three of the four ranks of a node exit, and that node must close their memory files. It is a small
# form of exited_workers_keep_their_memory.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../exited_workers_keep_their_memory/program.c"
has_one_view() { (($(ls -l "/proc/$(cat run/node-0.pid)/fd" | grep -c memfd:tidemark-worker) == 1)); }
start_job job.log --nodes 2 --workers 8 -- ./program 1
wait_until 40 grep -q READ job.log || { cat job.log; finish_test 2 "NOT REACHED: rank 0 has not read the grid"; }
wait_until 15 has_one_view || finish_test 1 "BUG: node 0 does not have exactly the view of rank 0"
touch measured
wait_for_job
((job_status == 0)) || { cat job.log; finish_test 1 "BUG: status $job_status"; }
finish_test 0 "PASS: node 0 has only the view of rank 0"
