#!/bin/bash
# One rank maps and frees a region of 16 GiB 100 times. `run.sh control` does that 10 times.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/cycles.c"
start_job job.log --nodes 2 --workers 1 -- ./program "$([[ $mode == control ]] && echo 10 || echo 100)"
wait_for_job
tail -n 4 job.log | cut -c 1-300
((job_status == 0)) && finish_test 0 "PASS: every region was mapped"
grep -q '^cycle 10$' job.log || finish_test 2 "NOT REACHED: status $job_status"
finish_test 1 "BUG: the job ended after $(grep '^cycle' job.log | tail -1), with no region in use"
