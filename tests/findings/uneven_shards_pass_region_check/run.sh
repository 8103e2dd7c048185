#!/bin/bash
# Two ranks on three nodes map a region whose replicas exceed the limit of the node that has both shards.
# `run.sh control` has two nodes, where the call fails and a smaller region follows.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../spares_count_as_region_capacity/program.c"
start_job job.log --nodes "$([[ $mode == control ]] && echo 2 || echo 3)" --workers 2 --memory-limit 300M -- ./program
wait_for_job
cut -c 1-300 job.log
((job_status == 0)) && finish_test 0 "PASS: the job $(grep -m 1 '^mapped' job.log), and finished"
grep -q '^mapped 320' job.log && grep -q 'the replicas of' job.log || finish_test 2 "NOT REACHED: status $job_status"
finish_test 1 "BUG: tdm_map_region succeeded, and its replicas ended the job"
