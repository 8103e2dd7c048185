#!/bin/bash
# Under --restart phases, rank 0 reads 1 MB of piped input. Node 0 then pauses for 0.5 s of every second, so its rank
# moves to the spare. No process is killed. The control pipes 100 KB.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/read_input.c"
if [[ $mode == control ]]; then size=100000; else size=1000000; fi
health_deadline_seconds=40
head -c $size /dev/zero | timeout 60 tidemark run --nodes 3 --spares 1 --restart phases --run-directory run -- ./program >job.log 2>&1 &
process_ids+=($!)
wait_until_healthy 4
sleep 3
for _ in $(seq 15); do
  kill -STOP -- "-$(cat run/node-0.pid)" 2>/dev/null || break
  sleep 0.5
  kill -CONT -- "-$(cat run/node-0.pid)"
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
