#!/bin/bash
# A lock's waiter is killed, and its holder acquires it next. In `run.sh control`, a rank of another node does.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
start_job job.log --nodes 3 --restart phases -- ./program "$([[ $mode == control ]] && echo 2 || echo 0)"

is_rank_waiting() { grep -q '^waiter' job.log && tidemark status --json --run-directory run | grep -q awaiting_lock; }
wait_until 30 is_rank_waiting || finish_test 2 "NOT REACHED: rank 1 does not wait for the lock"
kill -KILL "$(sed -n 's/^waiter //p' job.log)"
wait_for_job
cat job.log
((job_status == 0)) || finish_test 2 "NOT REACHED: status $job_status"
[[ $(<statuses.txt) == 1000 ]] && finish_test 0 "PASS: only the next acquire returned TDM_OWNER_DIED"
finish_test 1 "BUG: the next four acquires returned the statuses $(<statuses.txt) instead of 1000"
