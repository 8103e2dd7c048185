#!/bin/bash
# The program of a job under --restart phases is rebuilt. Node 1 then pauses for 0.5 s of every second, so its rank
# moves to the spare. No process is killed. The control omits the rebuild.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
health_deadline_seconds=40
start_job job.log --nodes 3 --spares 1 --restart phases -- ./program
wait_until_healthy 4
[[ $mode == control ]] || compile_program cc -O2 "$support_directory/restartable_steps.c" -o program
sleep 3
for _ in $(seq 15); do
  kill -STOP -- "-$(cat run/node-1.pid)" 2>/dev/null || break
  sleep 0.5
  kill -CONT -- "-$(cat run/node-1.pid)"
  sleep 0.5
  grep -q 'stays out\|stays on' job.log && break
done
sleep 2
touch stop
wait_for_job
cut -c 1-250 job.log
grep -q 'evicted node' job.log && finish_test 2 "NOT REACHED: a pause exceeded the failure timeout"
((job_status == 0)) || finish_test 1 "BUG: short pauses, without any failure, ended the job with status $job_status"
finish_test 0 "PASS: the pauses only stalled the job"
