#!/bin/bash
# A second thread of rank 1 computes a value and stores it in shared memory while the initial thread
# is in tdm_wait_barrier. The thread is joined before the next barrier, after which rank 0 reads the
# value, so the program has no data race and one possible result. The worker of rank 1 gets SIGKILL
# between the two barriers. "control" joins the thread before the first barrier. "no_kill" keeps the
# overlap and omits the SIGKILL.
source "$(dirname "$0")/../support/common.sh"
[ "$mode" = trigger ] && mode=overlap
compile_program cc -O2 -pthread "$source_directory/store_result.c" -o store_result
is_overlapping=1
[ "$mode" = control ] && is_overlapping=0
correct_count=0
for iteration_count in 10000000 5000000 20000000 10000000 2000000 40000000 10000000 5000000 20000000 10000000; do
  [ $SECONDS -lt 110 ] || break
  : > output.log
  timeout -k 5 50 tidemark run --nodes 3 -- ./store_result $is_overlapping $iteration_count >> output.log 2>&1 &
  launcher_id=$!
  process_id=
  while [ -z "$process_id" ] && kill -0 $launcher_id 2>/dev/null; do
    sleep 0.05
    process_id=$(awk '/^process /{print $2; exit}' output.log)
  done
  [ "$mode" != no_kill ] && [ -n "$process_id" ] && kill -KILL "$process_id"
  wait $launcher_id
  status=$?
  result=$(awk '/^result /{print $2}' output.log)
  echo "iteration_count $iteration_count: status $status, result ${result:-none}"
  if [ $status = 0 ] && [ "$result" != 42 ]; then
    cat output.log
    finish_test 1 "BUG: the job exited with 0 and the result $result instead of 42: the thread's write was lost"
  fi
  [ $status = 0 ] && correct_count=$((correct_count + 1)) || grep -m1 'tidemark: rank' output.log | cut -c1-160
  [ "$mode" != overlap ] && [ $correct_count = 3 ] && break
done
[ $correct_count != 0 ] || finish_test 2 "NOT REACHED: no job finished"
finish_test 0 "PASS: $correct_count jobs had the result 42, and none had another"
