#!/bin/bash
# In a job with three addresses, each Python rank has run `mkdir -p`, and then uses tqdm. Node 1 is killed.
# `run.sh control` runs no subprocess.
source "$(dirname "$0")/../support/common.sh"
export OMP_NUM_THREADS=1 TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
select_python tqdm
for index in 0 1 2; do
  setsid tidemark node --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --node-index $index --run-directory run \
    -- "$python" "$source_directory/solver.py" "$mode" </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait_until 40 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
health_deadline_seconds=50
wait_until_healthy 3
kill_node 1
wait_until 30 grep -q "evicted node 1" job.log || finish_test 2 "NOT REACHED: node 1 was not evicted"
touch continue
wait "${process_ids[0]}"
job_status=$?
grep -a 'not protected\|is lost' job.log | cut -c 1-250
((job_status == 0)) && grep -q finished job.log && finish_test 0 "PASS: the job survived the failure"
finish_test 1 "BUG: one node failure ended the job with status $job_status"
