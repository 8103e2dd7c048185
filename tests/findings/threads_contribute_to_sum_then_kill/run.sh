#!/bin/bash
# Threads contribute values of both signs to a TDM_SUM, and node 1 is killed. The control kills the
# same node, but all values are positive.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 -fopenmp -pthread "$source_directory/program.c" -o program -lm

# Usage: wait_for_line PATTERN. Exits with 2 unless the file "output" matches within 30 s.
wait_for_line() {
  for _ in $(seq 1500); do grep -q "$1" output && return; sleep 0.02; done
  cat output; finish_test 2 "NOT REACHED: no output matched '$1' within 30 s"
}

export OMP_WAIT_POLICY=passive
values=signed
[ "$mode" = control ] && values=positive
start_job() {
  rm -rf run; : >output
  timeout -s KILL 40 tidemark run --nodes 3 --run-directory run --checkpoint-directory "$PWD" -- ./program $values >output 2>&1 </dev/null &
}

touch continue
for attempt in 1 2; do
  start_job; wait $!
  grep '^total' output >>totals || { cat output; finish_test 2 "NOT REACHED: the job without a fault failed"; }
done
[ "$(sort -u totals | wc -l)" = 1 ] || finish_test 2 "NOT REACHED: the jobs without a fault differ"
echo "two jobs without a fault: $(head -n 1 totals)"

rm continue
start_job
wait_for_line '^waiting'
kill_node 1
touch continue
wait $!
status=$?
cut -c 1-300 output
if [ $status = 0 ] && grep -qxF "$(head -n 1 totals)" output; then
  finish_test 0 "PASS: the job survived the crash with the same total"
fi
finish_test 1 "BUG: one crash ended a deterministic job with status $status"
