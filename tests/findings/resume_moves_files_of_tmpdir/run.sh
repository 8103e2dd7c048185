#!/bin/bash
# Root creates TMPDIR=local/JOB_ID for each allocation, and removes it afterwards. An ordinary user's job has files there. It
# runs in three allocations, and loses a node in the second. A job that has resolved the path must be unverified.
source "$(dirname "$0")/../support/common.sh"
require_commands setpriv
chmod 755 "$work_directory"
build_program "$source_directory/program.c"
mkdir local
allocation=0
run_as_user() {
  setpriv --reuid=65534 --regid=65534 --clear-groups env HOME="$PWD" TMPDIR="$work_directory/local/$allocation" \
    timeout -k 10 90 "$@" </dev/null
}
# Usage: start_allocation OPTION... -- PROGRAM...
start_allocation() {
  rm -rf "../local/$allocation" job.log
  install -d -o 65534 -m 700 "../local/$((++allocation))"
  run_as_user tidemark run --nodes 3 --run-directory run --snapshot-directory snapshots "$@" >job.log 2>&1 &
  process_ids+=($!)
}
has_step_count() { (($(grep -c ^step job.log) >= $1)); }
wait_for_steps() {
  wait_until 60 has_step_count $(($(grep -cs ^step job.log) + 5)) || { cat job.log; finish_test 1 "BUG: the job makes no progress"; }
}
has_recovered() { run_as_user tidemark status --run-directory run | tr '\n' ' ' | grep -q 'members: 2 of.*replication: healthy'; }
stop_job() {
  run_as_user tidemark snapshot --stop --run-directory run
  wait_for_job
  ((job_status == 75)) || { cat job.log; finish_test 2 "NOT REACHED: the job has not stopped"; }
}

install -d -o 65534 plain resolved
cd plain || exit 2
start_allocation -- ../program
wait_for_steps
stop_job
start_allocation --resume snapshots -- ../program
wait_for_steps
wait_until 60 run_as_user sh -c "tidemark status --run-directory run | grep -q 'replication: healthy'"
kill_node 1
wait_until 60 has_recovered || { cat job.log; finish_test 1 "BUG: the job has not recovered"; }
wait_for_steps
stop_job
touch finish
start_allocation --resume snapshots -- ../program
wait_for_job
grep -v ^step job.log
((job_status == 0 && $(grep -cx exact job.log) == 3)) || finish_test 1 "BUG: the ranks lack their files, with status $job_status"
[[ -z $(ls "../local/$allocation") ]] || finish_test 1 "BUG: the job has left $(ls "../local/$allocation") in its TMPDIR"

cd ../resolved || exit 2
start_allocation -- ../program resolve
wait_for_steps
stop_job
touch finish
start_allocation --resume snapshots -- ../program resolve
wait_for_job
grep -v ^step job.log
((job_status == 1)) && grep -q 'unverified.*earlier path of its TMPDIR' job.log ||
  finish_test 1 "BUG: a job that uses the resolved path ends with $job_status"
finish_test 0 "PASS: the files have moved with the ranks"
