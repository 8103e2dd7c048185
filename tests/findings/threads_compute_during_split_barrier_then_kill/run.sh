#!/bin/bash
# In each step the initial thread calls tdm_complete_barrier while two OpenMP threads update the
# rank's own cells, with a static partition. All threads are joined before the next commit, so every
# commit is deterministic. The worker of rank 1 gets SIGKILL at step 60. "control" completes the
# barrier before the threads start. "reader" runs another program: a second thread sums a constant
# table while the initial one passes barriers.
source "$(dirname "$0")/../support/common.sh"
[ "$mode" = trigger ] && mode=overlap
source_file=overlap.c
[ "$mode" = reader ] && source_file=reader.c
compile_program cc -O2 -fopenmp -pthread "$source_directory/$source_file" -o program
for attempt in 1 2 3; do
  : > output.log
  OMP_WAIT_POLICY=passive timeout -k 5 50 tidemark run --nodes 3 -- ./program "$mode" >> output.log 2>&1 &
  launcher_id=$!
  process_id=
  while [ -z "$process_id" ] && kill -0 $launcher_id 2>/dev/null; do
    sleep 0.05
    process_id=$(awk '/^process /{print $2; exit}' output.log)
  done
  [ -n "$process_id" ] && kill -KILL "$process_id"
  wait $launcher_id
  status=$?
  cut -c1-220 output.log
  grep -q 'the worker of rank 1 failed' output.log || finish_test 2 "NOT REACHED: no worker was killed (status $status)"
  if grep -q 'it diverged\|wrong result' output.log; then
    finish_test 1 "BUG: the replay of a deterministic, race-free program failed (status $status)"
  fi
  [ $status = 0 ] && grep -q 'correct result' output.log || finish_test 2 "NOT REACHED: status $status"
done
finish_test 0 "PASS: 3 jobs survived the kill with the correct result"
