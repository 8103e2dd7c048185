#!/bin/bash
# While the initial thread is in tdm_complete_barrier, a second thread overwrites the rank's own
# cells, and adds up their old values. Other ranks own the other cells of these pages. The thread is
# joined before the next commit, so the program has no data race and every commit is deterministic.
# Later the workers of ranks 1 and 2 get SIGKILL. "control" completes the barrier before the thread
# starts. "no_kill" keeps the overlap and omits the SIGKILL.
source "$(dirname "$0")/../support/common.sh"
[ "$mode" = trigger ] && mode=overlap
compile_program cc -O2 -pthread "$source_directory/sum_old_values.c" -o sum_old_values
is_overlapping=1
[ "$mode" = control ] && is_overlapping=0
correct_count=0
while [ $SECONDS -lt 60 ] && [ $correct_count -lt 5 ]; do
  : > output.log
  timeout -k 5 50 tidemark run --nodes 3 -- ./sum_old_values $is_overlapping >> output.log 2>&1 &
  launcher_id=$!
  while [ "$(grep -c '^process ' output.log)" -lt 2 ] && kill -0 $launcher_id 2>/dev/null; do sleep 0.05; done
  [ "$mode" != no_kill ] && awk '/^process /{print $2}' output.log | xargs -r kill -KILL
  wait $launcher_id
  status=$?
  grep -v '^process' output.log | cut -c1-180 | head -5
  if [ $status = 0 ] && grep -q 'wrong sum' output.log; then
    finish_test 1 "BUG: the job exited with 0 and a wrong sum"
  fi
  [ $status = 0 ] && correct_count=$((correct_count + 1))
done
[ $correct_count != 0 ] || finish_test 2 "NOT REACHED: no job finished"
finish_test 0 "PASS: $correct_count jobs had correct sums, and none had a wrong one"
