#!/bin/bash
# Under --restart phases, rank 1 waits at a barrier while its node is killed 5 times, and restarted
# after each. `run.sh control` kills only rank 1's process 5 times, so that the rank never moves.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/serial.c"
job_timeout_seconds=160 start_job job.log --nodes 3 --restart phases -- ./program
wait_until 30 grep -q starting job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
find_worker() { cat /proc/"$(cat run/node-1.pid)"/task/*/children | xargs -rn 1 sh -c 'grep -qx program /proc/$0/comm && echo $0' | grep .; }
for round in 1 2 3 4 5; do
  wait_until 50 find_worker || break
  sleep 2
  if [[ $mode == control ]]; then kill -KILL $(find_worker); else kill_node 1; fi
  sleep 2
  [[ $mode == control || $round == 5 ]] || tidemark restart --run-directory run --node-index 1
done
touch stop
wait_for_job
echo "$round failures; last message: $(tail -1 job.log)"
((job_status == 0)) && finish_test 0 "PASS: the job finished"
finish_test 1 "BUG: the job ended with status $job_status"
