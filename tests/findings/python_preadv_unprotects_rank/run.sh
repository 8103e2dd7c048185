#!/bin/bash
# Each rank writes and reads its row of a shared array with os.pwritev() and os.preadv(), and one
# node is killed. `control` uses os.pwrite() and os.readv().
source "$(dirname "$0")/../support/common.sh"
select_python_with_wheel
timeout 50 tidemark run --nodes 3 --workers 3 --run-directory run -- \
  "$python" "$source_directory/solver.py" "${mode/trigger/vector}" >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 3000); do grep -qs '^step 20$' output && break; sleep 0.01; done
kill_node 1
wait $job_pid
status=$?
grep -q 'evicted node 1' errors || { cat errors; finish_test 2 "NOT REACHED: node 1 was not evicted"; }
grep 'not protected\|is lost' errors | head -n 4
if [ $status = 0 ] && grep -qx 'sum 122880.0' output; then
  finish_test 0 "PASS: the job finished with the expected sum"
fi
finish_test 1 "BUG: the job ended with status $status after $(grep -c '^step' output) of 40 steps"
