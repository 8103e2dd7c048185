#!/bin/bash
# Under --replication replay, each rank wakes an idle thread that reads a file, immediately before a
# barrier. Node 1 is killed in the next step. The control wakes the thread immediately after that
# barrier. Every second job binds each rank to one core. REPLICATION=diffs runs the same jobs with
# the default replication.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 -pthread "$source_directory/program.c" -o program
echo 1000 >forcing

order=before
[ "$1" = control ] && order=after
finished_count=0
while [ "$SECONDS" -lt 100 ] && [ "$finished_count" -lt "${JOB_COUNT:-12}" ]; do
  rm -rf run continue
  : >output
  binding=free
  [ $((finished_count % 2)) = 1 ] && binding=bound
  timeout 60 tidemark run --nodes 3 --replication "${REPLICATION:-replay}" --run-directory run \
    --checkpoint-directory "$work_directory" -- ./program "$order" "${BINDING:-$binding}" </dev/null >output 2>&1 &
  job=$!
  until grep -q '^ready' output || ! kill -0 "$job" 2>/dev/null; do sleep 0.05; done
  grep -q '^ready' output || { cat output; finish_test 2 "NOT REACHED: the job did not reach step 21"; }
  sleep 0.3
  kill_node 1
  touch continue
  wait "$job"
  status=$?
  if [ "$status" != 0 ] || ! grep -q '^0 wrong words' output; then
    cat output
    finish_test 1 "BUG: after $finished_count good jobs, one crash lost committed pages (exit status $status)"
  fi
  finished_count=$((finished_count + 1))
done
finish_test 0 "PASS: $finished_count jobs survived the crash with the right result"
