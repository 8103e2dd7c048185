#!/bin/bash
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$source_directory/steps.c" -o steps
# The job runs, writes a snapshot, is stopped, and resumes with the same options. The control keeps the grid in a region.
allocation=heap; [[ ${1:-} == control ]] && allocation=region
start_job() {
  : >output.log
  tidemark run --nodes 8 --memory-limit "${MEMORY_LIMIT:-440M}" --run-directory run --snapshot-directory snapshots "$@" -- ./steps $allocation \
    </dev/null >output.log 2>job.log &
  job_pid=$!
  wait_until 91 eval '(($(grep -c STEP output.log) >= 16)) || ! kill -0 $job_pid 2>/dev/null' && kill -0 $job_pid 2>/dev/null
}
start_job && tidemark snapshot --run-directory run || { cat job.log; finish_test 2 "NOT REACHED: the first job failed"; }
kill $job_pid; wait; cat job.log
start_job --resume snapshots && finish_test 0 "PASS: the job has resumed"
cat job.log; finish_test 1 "BUG: the snapshot cannot be resumed with the options of the job that wrote it"
