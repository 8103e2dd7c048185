#!/bin/bash
# Node 1 has two processors and the others have four. Each rank prints its count, and node 1 is
# killed. `run.sh control` has the same kill, but gives every node four processors.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/banner.c"
taskset --cpu-list 3 true || finish_test 2 "NOT REACHED: processors 0 to 3 are not available"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
port=$((20000 + RANDOM % 10000))
for index in 0 1 2; do
  processors=$([[ $index == 1 && $mode != control ]] && echo 0-1 || echo 0-3)
  taskset --cpu-list $processors tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --port $port --node-index $index \
    --run-directory run -- ./program </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait_until 40 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
sleep 0.5
{ kill_node 1; wait "${process_ids[1]}"; } 2>/dev/null
touch continue
wait_until 60 eval '! kill -0 "${process_ids[0]}"' || finish_test 1 "BUG: the job does not end"
wait "${process_ids[0]}"; job_status=$?
grep -v epoch job.log | uniq | cut -c 1-220 | head -8
((job_status == 0)) && finish_test 0 "PASS: the job finished"
finish_test 1 "BUG: one node failure ended the job with status $job_status"
