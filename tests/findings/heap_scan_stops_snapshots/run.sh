#!/bin/bash
# A producer allocates and uses only split barriers; a consumer frees under a lock. The program holds
# no lock across a barrier. The control uses tdm_wait_barrier.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"

start_job job.log --nodes 2 --snapshot-directory snapshots --snapshot-interval 0.2 -- ./program "$mode"
wait_for_job
grep -v 'wrote the snapshot' job.log
[ "$job_status" = 0 ] || finish_test 2 "NOT REACHED: the job failed"
barrier_count=$(tidemark export snapshots | sed -n 's/^regions at barrier \([0-9]*\):/\1/p')
echo "$(grep -c 'wrote the snapshot' job.log) snapshots; the newest is of barrier $barrier_count of 400"
((barrier_count >= 300)) || finish_test 1 "BUG: periodic snapshots have stopped without a message"
finish_test 0 "PASS: snapshots continued until the end"
