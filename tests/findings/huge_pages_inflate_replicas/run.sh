#!/bin/bash
# Four ranks own the rows of a grid in turn, and its replicas fit the memory limit. In `run.sh control`, they own strips.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
job_timeout_seconds=240
start_job job.log --nodes 4 --restart phases --memory-limit 220M -- \
  ./program "$([[ $mode == control ]] && echo contiguous || echo cyclic)"
wait_for_job
grep -v '^step' job.log | cut -c 1-300
((job_status == 0)) && finish_test 0 "PASS: the job finished"
grep -q '^step 4$' job.log && grep -q 'the replicas' job.log || finish_test 2 "NOT REACHED: status $job_status"
finish_test 1 "BUG: a healthy job ran out of memory after $(grep '^step' job.log | tail -n 1)"
