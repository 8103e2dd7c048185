#!/bin/bash
# Kills the node of rank 0 during a setup that precedes tdm_init_worker. `control` initializes
# first.
source "$(dirname "$0")/../support/common.sh"
mode=late
[ "$1" = control ] && mode=early
compile_program cc -O2 "$source_directory/solver.c" -o solver
timeout 90 tidemark run --nodes 3 --workers 3 --run-directory run -- ./solver $mode >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 4000); do grep -qs bathymetry output && break; sleep 0.01; done
sleep 1
kill_node 0
wait $job_pid
status=$?
cat errors output runs.log
grep -q 'evicted node 0' errors && [ $status = 0 ] || finish_test 2 "NOT REACHED: status $status"
if [ "$(grep -c bathymetry output)" = 1 ] && [ "$(wc -l <runs.log)" = 1 ]; then
  finish_test 0 "PASS: the output and the append appear once"
fi
if grep -q -E 'starts again|not protected' errors; then
  finish_test 0 "PASS: the job has reported the repetition"
fi
finish_test 1 "BUG: the output or the append was repeated without a notice, and the status is 0"
