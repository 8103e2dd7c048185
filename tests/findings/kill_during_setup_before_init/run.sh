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
expected_status=$(grep -c 'repeated its appends to .*/runs.log' errors)
grep -q 'evicted node 0' errors && [ $status = "$expected_status" ] || finish_test 2 "NOT REACHED: status $status"
printf 'reading the bathymetry\ndone\n' >output.expected
echo 'run started' >runs.log.expected
for name in ${CHECKED_FILES:-output runs.log}; do
  diff "$name.expected" "$name" || finish_test 1 "BUG: $name differs from that of an undisturbed run, and the status is $status"
done
finish_test 0 "PASS: each line appears once"
