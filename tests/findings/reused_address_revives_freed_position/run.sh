#!/bin/bash
# As in freed_position_after_worker_count_change, a job of 4 workers resumes with 3, and frees and maps the position "steps".
# Its heap has over 256 GiB of addresses, so those of freed regions are reused. The control has a small heap.
source "$(dirname "$0")/../support/common.sh"
arena_gib=66
[[ $mode == control ]] && arena_gib=1
compile_program c++ -std=c++20 -O1 "$source_directory/ensemble.cpp" -o ensemble
start_job job.log --nodes 2 --workers 4 --snapshot-directory snapshots -- ./ensemble 100000 $arena_gib
has_progress() { tidemark status --run-directory run | grep -q '^progress: '; }
wait_until 40 has_progress || { cat job.log; finish_test 2 "NOT REACHED: the job did not start"; }
[[ $(take_snapshot) == 1 ]] || { cat job.log; finish_test 2 "NOT REACHED: no snapshot of barrier 1"; }
stop_processes
start_job job.log --nodes 3 --workers 3 --resume snapshots -- ./ensemble 0 $arena_gib
wait_for_job
cut -c 1-250 job.log
((job_status == 0)) || finish_test 1 "BUG: the resumed job has status $job_status"
grep -qx 'sum 192000' job.log || finish_test 1 "BUG: the sum is not 192000, with status 0"
finish_test 0 "PASS: the resumed job has run every member"
