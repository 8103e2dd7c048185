#!/bin/bash
# Rank 1 runs a subprocess between its arrival at a barrier and its wait, and that barrier has a snapshot. The worker is
# killed before its next commit. The control runs no subprocess.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
command='echo step | tee -a log'
[[ $mode != control ]] || command=
start_job job.log --nodes 3 --workers 3 --snapshot-directory snapshots --snapshot-interval 0.001 -- ./program "$command"
wait_until 20 test -e waiting || finish_test 2 "NOT REACHED: rank 1 has not arrived"
touch arrive
wait_until 20 grep 'wrote the snapshot.*barrier-2-' job.log && wait_until 20 test -s process_id ||
  { cat job.log; finish_test 2 "NOT REACHED: barrier 2 has no snapshot"; }
kill -KILL "$(cat process_id)"
wait_until 20 grep 'the worker of rank 1 failed' job.log || finish_test 2 "NOT REACHED: the worker has not failed"
touch finish
wait_for_job
cut -c 1-250 job.log
((job_status == 0)) && [[ $mode == control || $(cat log) == step ]] && finish_test 0 "PASS: the result is exact"
grep -q 'the computation has finished, but' job.log && finish_test 0 "PASS: the job has finished, and is unverified"
finish_test 1 "BUG: the job has ended with $job_status, without finishing"
