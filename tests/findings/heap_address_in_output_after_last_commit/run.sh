#!/bin/bash
# Node 1 is killed after its rank has printed a line that depends on addresses from malloc, and
# before its next commit. The control kills the node in the same step, before that line.
source "$(dirname "$0")/../support/common.sh"
compile_program c++ -std=c++17 -O2 "$source_directory/program.cpp" -o program

moment=after
[ "$1" = control ] && moment=before
for attempt in 1 2 3 4; do
  rm -rf run continue
  : >output
  timeout 40 tidemark run --nodes 3 --run-directory run --checkpoint-directory "$work_directory" \
    -- ./program "$moment" </dev/null >output 2>&1 &
  job=$!
  until grep -q '^ready' output || ! kill -0 "$job" 2>/dev/null; do sleep 0.05; done
  grep -q '^ready' output || { cat output; finish_test 2 "NOT REACHED: the job did not reach step 10"; }
  sleep 0.3
  kill_node 1
  touch continue
  if ! wait "$job" || [ "$(grep -c '^rank 1 step' output)" != 12 ]; then
    grep -v '^rank . step' output
    finish_test 1 "BUG: in job $attempt, a deterministic rank did not survive one crash"
  fi
done
finish_test 0 "PASS: 4 jobs survived the crash"
