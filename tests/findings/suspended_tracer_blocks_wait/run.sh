#!/bin/bash
# Rank 1 suspends all its children, kills them, and awaits its subprocess. Nothing fails.
# In the control, it does not suspend them.
source "$(dirname "$0")/../support/common.sh"
export OMP_NUM_THREADS=1 TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
select_python psutil
for index in 0 1 2; do
  tidemark node --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --node-index $index --run-directory run \
    -- "$python" "$source_directory/solver.py" "$mode" </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
has_job_ended() { ! kill -0 "${process_ids[0]}"; }
wait_until 60 test -e killed || finish_test 2 "NOT REACHED: rank 1 has not killed its children"
wait_until 15 has_job_ended || finish_test 1 "BUG: rank 1 still waits, and the tracer has state $(ps -eo stat=,comm= | grep -i trace | xargs)"
wait "${process_ids[0]}" || finish_test 2 "NOT REACHED: the job has failed: $(cat job.log)"
finish_test 0 "PASS: the job has ended with 0"
