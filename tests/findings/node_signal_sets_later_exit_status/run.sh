#!/bin/bash
# Node 1 gets SIGTERM or SIGHUP, and the job recovers. The two other nodes are killed later, so all
# nodes are lost. `run.sh control` ends node 1 with SIGKILL.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
failure_count=0
for signal in TERM HUP; do
  [[ $mode == control ]] && signal=KILL
  start_job job.log --nodes 3 -- ./program
  wait_until 30 grep -q starting job.log && sleep 1 && kill -$signal "$(cat run/node-1.pid)" &&
    wait_until 30 grep -q 'all shard copies are complete' job.log || { cat job.log; finish_test 2 "NOT REACHED: no recovery"; }
  sleep 1
  kill -KILL -- "-$(cat run/node-0.pid)" "-$(cat run/node-2.pid)"
  wait_for_job
  echo "after SIG$signal to node 1: status $job_status; last message: $(tail -1 job.log)"
  ((job_status == 1)) || failure_count=$((failure_count + 1))
  rm job.log
done
((failure_count == 0)) && finish_test 0 "PASS: the loss of all nodes gives status 1"
finish_test 1 "BUG: the signal that one node had received earlier became the job's status"
