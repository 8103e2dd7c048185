#!/bin/bash
# No two ranks lock the same file. Rank 1's worker is killed in step 10, and the job is stopped in the next steps, and resumed.
# Rank 0 locks 20 files per step, or 2 in the control.
source "$(dirname "$0")/../support/common.sh"
select_python
file_count=20
[[ $mode != control ]] || file_count=2
arguments=(--nodes 3 --snapshot-directory snapshots -- "$python" "$source_directory/solver.py" $file_count)
wait_for_line() { wait_until 20 grep -q "$1" job.log || { cat job.log; finish_test 2 "NOT REACHED: no line has '$1'"; }; }
touch pause.{10..15}
start_job job.log "${arguments[@]}"
wait_for_line '^step 10$'
kill -KILL "$(grep -lsxz TIDEMARK_RANK=1 /proc/[0-9]*/environ | cut -d / -f 3)"
wait_for_line 'the worker of rank 1 failed'
rm pause.10
wait_for_line '^step 11$'
timeout 30 tidemark snapshot --run-directory run --stop >snapshot.log &
for step in {11..15}; do
  wait_until 1 test -s snapshot.log
  rm pause.$step
done
wait_for_job
((job_status == 75)) || { cat job.log; finish_test 2 "NOT REACHED: the job has not stopped"; }
cat snapshot.log
start_job job.log --resume snapshots "${arguments[@]}"
wait_for_job
grep -v ^step job.log
((job_status == 0)) && finish_test 0 "PASS: the resumed job has succeeded"
finish_test 1 "BUG: the resumed job has ended with status $job_status"
