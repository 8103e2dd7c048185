#!/bin/bash
# Kills the node of rank 0 of a Python solver that uses a thread pool and prints each step's
# duration. `control` computes on the initial thread instead.
source "$(dirname "$0")/../support/common.sh"
export OMP_NUM_THREADS=1
select_python_with_wheel
mode=threads
[ "$1" = control ] && mode=serial
run_job() {
  timeout 50 tidemark run --nodes 3 --workers 3 --run-directory "$1" -- \
    "$python" "$source_directory/solver.py" $mode >"$1.out" 2>"$1.err" </dev/null
}
run_job reference || { cat reference.err; finish_test 2 "NOT REACHED: the undisturbed run failed"; }
for attempt in 1 2; do
  name=disturbed$attempt
  run_job $name &
  job_pid=$!
  for _ in $(seq 4000); do grep -qs '^step 25 ' $name.out && break; sleep 0.01; done
  kill -KILL -- "-$(cat $name/node-0.pid)"
  wait $job_pid
  status=$?
  grep -q 'evicted node 0' $name.err || finish_test 2 "NOT REACHED: node 0 was not evicted"
  if [ $status != 0 ] || ! cmp <(cut -d' ' -f1,2 $name.out) <(cut -d' ' -f1,2 reference.out); then
    grep 'is lost' $name.err
    finish_test 1 "BUG: the job ended with status $status after $(grep -c '^step' $name.out) of 60 steps"
  fi
done
finish_test 0 "PASS: every step was printed once, and the checksum equals that of the undisturbed run"
