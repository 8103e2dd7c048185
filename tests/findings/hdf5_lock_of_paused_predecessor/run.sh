#!/bin/bash
# Pauses the node of rank 0 while the rank has a NetCDF-4 file open, until the job has ended.
# `control` kills the node instead, which releases the lock on the file.
source "$(dirname "$0")/../support/common.sh"
signal_name=STOP
[ "$1" = control ] && signal_name=KILL
node_pid=
unset HDF5_USE_FILE_LOCKING
packages='tidemark netcdf' compile_program cc -O2 "$source_directory/solver.c" -o solver
mkdir reference disturbed
(cd reference && timeout 60 tidemark run --nodes 3 --workers 3 -- ../solver >output </dev/null) ||
  finish_test 2 "NOT REACHED: the undisturbed run failed"
cd disturbed
timeout 90 tidemark run --nodes 3 --workers 3 --run-directory run -- ../solver >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 3000); do grep -qx 'step 25' output && break; sleep 0.01; done
node_pid=$(cat run/node-0.pid)
kill "-$signal_name" -- "-$node_pid"
wait "$job_pid"
status=$?
cat errors
grep -q 'evicted node 0' errors || finish_test 2 "NOT REACHED: node 0 was not evicted"
if [ $status = 0 ] && cmp output ../reference/output && cmp maps.nc ../reference/maps.nc; then
  finish_test 0 "PASS: the output and maps.nc equal those of the undisturbed run"
fi
finish_test 1 "BUG: the job ended with status $status after $(wc -l <output) of 60 steps"
