#!/bin/bash
# Links a Fortran solver with Tidemark and then OpenBLAS, and kills one node. `control` links
# OpenBLAS first.
source "$(dirname "$0")/../support/common.sh"
libraries="$(pkg-config --cflags --libs tidemark-fortran) -lopenblas"
[ "$1" = control ] && libraries="-lopenblas $(pkg-config --cflags --libs tidemark-fortran)"
gfortran -O2 "$source_directory/solver.f90" -o solver $libraries ||
  finish_test 2 "NOT REACHED: cannot build"
# With two cores per worker, the default OMP_NUM_THREADS makes OpenBLAS start a thread.
unset OMP_NUM_THREADS OPENBLAS_NUM_THREADS
[ "$(nproc)" -ge 6 ] || export OMP_NUM_THREADS=2
timeout 50 tidemark run --nodes 3 --workers 3 --run-directory run -- \
  ./solver >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 3000); do grep -qs '^step 20$' output && break; sleep 0.01; done
kill_node 1
wait $job_pid
status=$?
grep -q 'evicted node 1' errors || { cat errors; finish_test 2 "NOT REACHED: node 1 was not evicted"; }
grep 'is lost\|not protected' errors | cut -c 1-220
if [ $status = 0 ] && grep -qx 'sum 12000' output; then
  finish_test 0 "PASS: the rank continued, and the sum is right"
fi
finish_test 1 "BUG: the job ended with status $status after $(grep -c '^step' output) of 40 steps"
