#!/bin/bash
# A freed region and its successor are both mapped, and tdm_free_region must free the successor. The heap has over
# 256 GiB of addresses, so the successor gets a lower address. The control has a small heap.
source "$(dirname "$0")/../support/common.sh"
arena_gib=260 expected_order=lower
[[ $mode == control ]] && arena_gib=1 expected_order=higher
build_program "$source_directory/program.c"
start_job job.log --nodes 2 --workers 1 -- ./program $arena_gib
wait_for_job
cut -c 1-250 job.log
((job_status == 0)) || finish_test 1 "BUG: the job has status $job_status"
grep -qx "successor is $expected_order" job.log || finish_test 2 "NOT REACHED: the successor's address is not $expected_order"
grep -qx 'value 0' job.log || finish_test 1 "BUG: the freed successor has kept its contents"
finish_test 0 "PASS: the name maps a new region after each free"
