#!/bin/bash
# A Python solver changes to its output directory before Worker(), and one node is killed. A second,
# undisturbed job then runs in the launch directory. `control` changes the directory after Worker().
source "$(dirname "$0")/../support/common.sh"
select_python_with_wheel
chdir_time=before
[ "$1" = control ] && chdir_time=after
mkdir case1
timeout 50 tidemark run --nodes 3 --workers 3 --run-directory run -- \
  "$python" "$source_directory/solver.py" case1 $chdir_time >output 2>errors </dev/null &
job_pid=$!
for _ in $(seq 3000); do grep -qs '^step 20$' output && break; sleep 0.01; done
kill_node 1
wait $job_pid
status=$?
grep -q 'evicted node 1' errors || { cat errors; finish_test 2 "NOT REACHED: node 1 was not evicted"; }
[ $status = 0 ] || { cat errors; finish_test 2 "NOT REACHED: the first job ended with status $status"; }
stray_files=$(ls history-* 2>/dev/null)
expected_hash=$(cat case1/* | md5sum)
timeout 50 tidemark run --nodes 3 --workers 3 -- "$python" "$source_directory/solver.py" \
  >/dev/null </dev/null || finish_test 2 "NOT REACHED: the second job failed"
tail -n 1 case1/*
if [ -z "$stray_files" ] && [ "$(cat case1/* | md5sum)" = "$expected_hash" ]; then
  finish_test 0 "PASS: the first job wrote only to case1, and its results are intact"
fi
finish_test 1 "BUG: the first job also created ./$stray_files, through which the second job overwrote its result"
