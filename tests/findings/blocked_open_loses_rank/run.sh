#!/bin/bash
# The open() of a restarting rank waits for a lease that outlasts --start-timeout, as on an NFS server after a client's
# power loss. One job replays that call, and the other starts again in main.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"

# Prints the process of rank 1 of the job in the working directory.
find_worker() {
  local path
  for path in $(grep -lsxz TIDEMARK_RANK=1 /proc/[0-9]*/environ); do
    [[ ! ${path%environ}cwd -ef . ]] || cut -d / -f 3 <<<"$path"
  done
}

# Usage: run_job RESTART_MODE [PROGRAM_ARGUMENT]
run_job() {
  mkdir "$1" && cd "$1" && echo x >input
  job_timeout_seconds=120 start_job job.log --nodes 2 --restart "$1" --start-timeout 8 -- ../program "${@:2}"
  wait_until 60 test -e ready || { cat job.log; finish_test 2 "NOT REACHED: the job has not started"; }
  run_python hold_lease.py 16 >lease.log &
  wait_until 30 grep -q held lease.log || finish_test 2 "NOT REACHED: the file system grants no lease"
  kill -KILL "$(find_worker)" ||
    finish_test 2 "NOT REACHED: rank 1 has no worker"
  touch continue
  wait_for_job
  cat job.log
  grep -q recalled lease.log || finish_test 2 "NOT REACHED: the successor has not opened the file"
  ((job_status == 0)) || finish_test 1 "BUG: the job with --restart $1 ended with status $job_status"
}

(run_job auto) &
auto_process_id=$!
(run_job phases restartable)
phases_status=$?
wait $auto_process_id || exit
((phases_status == 0)) || exit $phases_status
finish_test 0 "PASS: both ranks have continued after the lease"
