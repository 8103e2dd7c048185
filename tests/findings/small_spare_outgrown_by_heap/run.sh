#!/bin/bash
# After a crash, a spare with little memory has backups but no rank. The heap then outgrows its limit.
# In the control, the spare has as much memory as the other nodes.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
node_ids=()
for index in 0 1 2 3; do
  [[ $index == 3 && $mode != control ]] && memory_limit=70M || memory_limit=2G
  timeout 100 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --spares 1 --workers 2 --node-index "$index" \
    --replication diffs --memory-limit "$memory_limit" --run-directory run -- ./program </dev/null >>job.log 2>&1 &
  node_ids+=($!)
done
health_deadline_seconds=50
wait_until_healthy 4
kill -KILL "$(cat run/node-2.pid)"
wait_until 40 grep -q 'all shard copies are complete' job.log || { cat job.log; finish_test 2 "NOT REACHED: no recovery"; }
touch grow
wait "${node_ids[0]}"
status=$?
cut -c 1-200 job.log
((status == 0)) || finish_test 1 "BUG: the job has ended with status $status"
[[ $mode == control ]] || grep -q 'evicted node 3 (it lacks the memory' job.log ||
  finish_test 2 "NOT REACHED: the spare's replicas have fitted"
finish_test 0 "PASS: the job has finished"
