#!/bin/bash
# Rank 1 is killed after tdm_arrive_at_barrier, and starts again in main. Only that step reads a reduction between the
# halves. `run.sh control` uses tdm_begin_split_barrier and tdm_end_split_barrier.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"

start_job job.log --nodes 2 --restart phases -- ./program "$mode"
wait_for_job
cat job.log
((job_status == 0)) && grep -qx 'read 2, restart count 1' job.log && finish_test 0 "PASS: rank 1 read the previous barrier's value"
finish_test 1 "BUG: rank 1 did not read the value 2, and the job has status $job_status"
