#!/bin/bash
# Runs a Python solver with a copy of the installation under a path that has a space, and kills one
# node. `control` copies it to a path without one.
source "$(dirname "$0")/../support/common.sh"
select_python_with_wheel
prefix="$work_directory/flood models"
[ "$1" = control ] && prefix=$work_directory/flood_models
cp -a "$(realpath "$(pkg-config --variable=libdir tidemark)/..")" "$prefix"
# OpenBLAS starts a thread at `import numpy` if a worker has two cores or more.
export OMP_NUM_THREADS=2
"$python" -c 'import numpy, os; exit(len(os.listdir("/proc/self/task")) < 2)' ||
  finish_test 2 "NOT REACHED: NumPy starts no thread"
timeout 50 "$prefix/bin/tidemark" run --nodes 3 --workers 3 --run-directory run -- \
  "$python" "$source_directory/solver.py" >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 3000); do grep -qs '^step 20$' output && break; sleep 0.01; done
kill_node 1
wait $job_pid
status=$?
grep -q 'evicted node 1' errors || { cat errors; finish_test 2 "NOT REACHED: node 1 was not evicted"; }
grep 'is lost\|ld.so' errors | cut -c 1-200
if [ $status = 0 ]; then
  finish_test 0 "PASS: the rank continued"
fi
finish_test 1 "BUG: the job ended with status $status after $(grep -c '^step' output) of 40 steps"
