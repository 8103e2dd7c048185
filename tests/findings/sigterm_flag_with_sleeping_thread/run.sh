#!/bin/bash
# A worker with a sleeping thread gets one SIGTERM, which it handles. `control` starts no thread.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -pthread "$source_directory/solver.c" -o solver
timeout 70 tidemark run --nodes 3 --workers 3 -- ./solver "${1:-trigger}" >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 3000); do grep -qs '^step 3 ' output && break; sleep 0.01; done
kill -TERM "$(awk '$2 == 3 { print $3 }' output)" || { echo "NOT REACHED: no worker"; wait; exit 2; }
wait $job_pid
status=$?
if [ $status = 0 ] && grep -qx 'sum 18' output; then
  finish_test 0 "PASS: the job finished with the expected sum"
fi
tail -n 2 errors
finish_test 1 "BUG: the job ended with status $status"
