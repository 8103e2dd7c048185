#!/bin/bash
# Node 0 has 10% more memory than the other three, one of which crashes. The job uses a small part of its region.
# In the control, node 0 has as little memory as the others.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
for index in 3 2 1 0; do
  [[ $index == 0 && $mode != control ]] && memory_limit=330M || memory_limit=300M
  timeout 100 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --workers 12 --node-index "$index" \
    --memory-limit "$memory_limit" --run-directory run -- ./program </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
health_deadline_seconds=50
wait_until_healthy 4
kill_node 3
has_ended_or_recovered() { ! kill -0 "${process_ids[-1]}" || grep -q 'all shard copies are complete' job.log; }
wait_until 40 has_ended_or_recovered || { cat job.log; finish_test 1 "BUG: the recovery has not finished in 40 s"; }
touch end
wait_for_job
cut -c 1-250 job.log
((job_status == 0)) || finish_test 1 "BUG: one crash has ended the job with status $job_status"
finish_test 0 "PASS: the job has finished"
