#!/bin/bash
# Rank 0 loads a library and then replaces or removes its file, and node 0 is killed before the next commit.
# `run.sh control` keeps each library under its own path, and runs both other scenarios without a kill.
source "$(dirname "$0")/../support/common.sh"
export OMP_NUM_THREADS=1
select_python
for kernel_index in 1 2; do
  echo "int get_value(void) { return $kernel_index; }" | cc -shared -fPIC -x c - -o "kernel$kernel_index.so" ||
    finish_test 2 "NOT REACHED: the library does not build"
done
failure_count=0

# Usage: run_scenario SCENARIO SHOULD_KILL
run_scenario() {
  mkdir "$work_directory/$1" && cd "$work_directory/$1" || exit 2
  start_job job.log --nodes 3 -- "$python" "$source_directory/solver.py" "$1"
  wait_until 30 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
  if $2; then kill_node 0; fi
  touch continue
  wait_for_job
  echo "scenario $1: status $job_status"
  grep -a '^total\|is lost' job.log | cut -c 1-250
  ((job_status != 124 && job_status != 137)) || finish_test 2 "NOT REACHED: the job timed out"
  ((job_status == 0)) && grep -qx 'total 3' job.log || failure_count=$((failure_count + 1))
}

should_kill=true
if [[ $mode == control ]]; then
  run_scenario keep true
  should_kill=false
fi
run_scenario replace $should_kill
run_scenario remove $should_kill
((failure_count == 0)) && finish_test 0 "PASS: each job printed total 3"
finish_test 1 "BUG: $failure_count jobs did not print the expected total 3"
