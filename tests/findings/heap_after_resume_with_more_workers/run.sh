#!/bin/bash
# A job with 2 workers writes a snapshot, and resumes with 8. Rank 0 then allocates 6 MB from a heap
# of 8 x 1 MiB. `run.sh control` writes the snapshot with 8 workers.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/heap.c"
start_job job.log --nodes 2 --workers "$([[ $mode == control ]] && echo 8 || echo 2)" --snapshot-directory snapshots -- ./program wait
wait_until 30 grep -q starting job.log && [[ -n $(take_snapshot) ]] || { cat job.log; finish_test 2 "NOT REACHED: no snapshot"; }
stop_processes
start_job job.log --nodes 2 --workers 8 --resume snapshots -- ./program
wait_for_job
cut -c 1-220 job.log
((job_status == 0)) && finish_test 0 "PASS: the arena grew by the size of all arenas"
finish_test 1 "BUG: the resumed job ran out of heap memory, with status $job_status"
