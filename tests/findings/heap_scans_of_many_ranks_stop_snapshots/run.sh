#!/bin/bash
# 24 ranks free their neighbours' blocks under a lock, allocate, and wait at an ordinary barrier. The
# program holds no lock across it. In the control each rank frees its own blocks.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"

job_timeout_seconds=150
start_job job.log --nodes 3 --workers 24 --snapshot-directory snapshots --snapshot-interval 0.2 -- ./program "$mode"
wait_for_job
grep -v 'wrote the snapshot' job.log
[ "$job_status" = 0 ] || finish_test 2 "NOT REACHED: the job failed"
barriers=$(sed -n 's/.*wrote the snapshot.*barrier-\([0-9]*\)-.*/\1/p' job.log)
echo "snapshots of the barriers:" $barriers
longest_gap=$(printf '%s\n' $barriers 200 | awk '{ if ($1 - last > gap) gap = $1 - last; last = $1 } END { print gap }')
((longest_gap < 75)) || finish_test 1 "BUG: $longest_gap consecutive steps of 200 had no snapshot"
finish_test 0 "PASS: at most $longest_gap steps separated two snapshots"
