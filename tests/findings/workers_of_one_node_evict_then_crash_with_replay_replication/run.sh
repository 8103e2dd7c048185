#!/bin/bash
# With --replication replay, the 4 single-threaded workers of node 0 read random runs of pages of a
# constant table, under a memory limit that makes them evict. Every rank also increments counters in
# its own pages. Then node 0 gets SIGKILL. In "control" only one worker reads, and evicts too.
source "$(dirname "$0")/../support/common.sh"
reader_count=4
[ "${1:-}" = control ] && reader_count=1
compile_program cc -O2 "$source_directory/read_runs.c" -o read_runs
correct_count=0
while [ $SECONDS -lt 95 ]; do
  : > output.log
  timeout -k 5 75 tidemark run --nodes 3 --workers 12 --memory-limit 24M --failure-timeout 10 \
    --replication replay --run-directory run -- ./read_runs $reader_count >> output.log 2>&1 &
  launcher_id=$!
  while [ "$(grep -c '^process ' output.log)" -lt $reader_count ] && kill -0 $launcher_id 2>/dev/null; do sleep 0.1; done
  grep -q '^process ' output.log && kill_node 0
  wait $launcher_id
  status=$?
  grep -v '^process' output.log | cut -c1-260 | head -8
  if grep -q 'it diverged\|wrong result' output.log; then
    finish_test 1 "BUG: one node's crash lost acknowledged pages or ranks, because the replay of a deterministic program diverged (status $status)"
  fi
  [ $status = 0 ] && grep -q 'evicted node 0' output.log && grep -q 'correct result' output.log && correct_count=$((correct_count + 1))
done
[ $correct_count != 0 ] || finish_test 2 "NOT REACHED: no job survived a kill"
finish_test 0 "PASS: $correct_count jobs survived the kill"
