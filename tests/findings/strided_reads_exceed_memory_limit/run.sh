#!/bin/bash
# Rank 0 reads 5,003 pages (20 MiB) of the heap that lie 16 MiB apart, in ascending order.
# `run.sh control` reads the same pages in a permuted order.
source "$(dirname "$0")/../support/common.sh"
index_multiplier=1; [[ $mode == control ]] && index_multiplier=1931
limit_mebibytes=128
build_program "$source_directory/program.c"
start_job job.log --nodes 2 --workers 2 --memory-limit ${limit_mebibytes}M -- ./program "$index_multiplier"
wait_for_job
cat job.log
size_mebibytes=$(sed -n 's/^anonymous MiB: //p' job.log)
[[ -n $size_mebibytes ]] || finish_test 2 "NOT REACHED: the job ended with status $job_status"
((size_mebibytes <= limit_mebibytes)) ||
  finish_test 1 "BUG: one worker has $size_mebibytes MiB of anonymous memory with --memory-limit ${limit_mebibytes}M"
finish_test 0 "PASS: the worker has $size_mebibytes MiB of anonymous memory"
