#!/bin/bash
# The 4 single-threaded workers of node 0 read random runs of pages of a constant table, under a
# memory limit that makes them evict. Nothing is written after the first barrier. Then these workers
# get SIGKILL. In "control" only one of them reads, and evicts too.
source "$(dirname "$0")/../support/common.sh"
reader_count=4
[ "${1:-}" = control ] && reader_count=1
compile_program cc -O2 "$source_directory/read_runs.c" -o read_runs
correct_count=0
while [ $SECONDS -lt 95 ]; do
  : > output.log
  timeout -k 5 75 tidemark run --nodes 3 --workers 12 --memory-limit 24M --failure-timeout 30 \
    -- ./read_runs $reader_count >> output.log 2>&1 &
  launcher_id=$!
  while [ "$(grep -c '^process ' output.log)" -lt $reader_count ] && kill -0 $launcher_id 2>/dev/null; do sleep 0.1; done
  awk '/^process /{print $2}' output.log | xargs -r kill -KILL
  wait $launcher_id
  status=$?
  grep -v '^process' output.log | cut -c1-200 | head -8
  if grep -q 'it diverged\|wrong result' output.log; then
    finish_test 1 "BUG: the replay of a single-threaded program that only reads a constant table diverged (status $status)"
  fi
  [ $status = 0 ] && grep -q 'failed on node' output.log && grep -q 'correct result' output.log && correct_count=$((correct_count + 1))
done
[ $correct_count != 0 ] || finish_test 2 "NOT REACHED: no job survived a kill"
finish_test 0 "PASS: $correct_count jobs survived the kill"
