#!/bin/bash
# Rank 1 has one long interval, in which it prints a progress line 10 times a second. Its node is
# killed during the next step. One job runs with each replication mode. --start-timeout 8 only
# shortens the test: with the default of 60, an interval of 75 s does the same. `run.sh control`
# prints no progress lines, and kills the node too.
source "$(dirname "$0")/../support/common.sh"
prints_progress=1
[ "${1:-}" = control ] && prints_progress=0

compile_program cc -w -O1 "$source_directory/program.c" -o program

# Usage: run_job REPLICATION_MODE. Returns the script's exit status for that job.
run_job() {
  mkdir "$1" && cd "$1" || return 2
  timeout 170 tidemark run --nodes 3 --workers 3 --run-directory run --start-timeout 8 \
    --replication "$1" -- ../program $prints_progress </dev/null >output 2>messages &
  local job_process_id=$! attempt protected_count exit_status
  for attempt in $(seq 900); do grep -qs ready output && break; sleep 0.1; done
  grep -q ready output || { cat messages; kill $job_process_id; wait; return 2; }
  sleep 2
  protected_count=$(tidemark status --json --run-directory run | grep -o '"is_protected": *true' | wc -l)
  kill_node 1
  sleep 1
  touch continue
  wait $job_process_id
  exit_status=$?
  echo "--replication $1: $protected_count ranks protected, exit status $exit_status"
  grep -m1 'is lost\|cannot be rebuilt' messages && return 1
  [ $exit_status = 0 ] || { cat messages; return 2; }
}

run_job diffs &
diffs_process_id=$!
run_job replay &
wait $!
replay_status=$?
wait $diffs_process_id
case $?$replay_status in
  *1*) finish_test 1 "BUG: a healthy replay was taken for a stuck one" ;;
  00) echo "PASS: the replays finished, and both jobs survived the kill" ;;
  *) finish_test 2 "NOT REACHED: a job failed for another reason" ;;
esac
