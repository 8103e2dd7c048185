#!/bin/bash
# Rank 0 gets TDM_OWNER_DIED while the dead owner's node already waits at the barrier of a snapshot.
# The resumed job must not report that death again. `run.sh control` lets the first job continue.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/late_acquire.c"
start_job job.log --nodes 3 --restart phases --snapshot-directory snapshots -- ./program
wait_until 30 grep -q '^waiting' job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
kill -USR1 "$(cat run/node-0.pid)"
sleep 2
touch acquire
wait_until 30 grep -q 'wrote the snapshot' job.log && wait_until 30 grep -q 'first acquire: OWNER_DIED' job.log ||
  { cat job.log; finish_test 2 "NOT REACHED: no snapshot after TDM_OWNER_DIED"; }
cut -c 1-200 job.log
if [[ $mode != control ]]; then
  stop_processes
  start_job job.log --nodes 3 --restart phases --resume snapshots -- ./program
fi
touch stop
wait_for_job
cut -c 1-200 job.log
grep -q 'second acquire: OK' job.log && finish_test 0 "PASS: the death was reported once"
grep -q 'second acquire' job.log || finish_test 2 "NOT REACHED: no result, and the job status is $job_status"
finish_test 1 "BUG: the resumed job repeated TDM_OWNER_DIED"
