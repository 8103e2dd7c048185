#!/bin/bash
# Two nodes start 24 workers each, and each execve() takes 0.3 s, as on a loaded machine or a slow file system. The
# starts together outlast the time after which a node's protocol thread counts as hung.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$support_directory/grid_steps.c" -o program
run_python slow_opens.py program 0.3 >opens.log &
wait_until 30 grep -q ready opens.log || finish_test 2 "NOT REACHED: the kernel has no fanotify permission events"
job_timeout_seconds=150 start_job job.log --nodes 2 --workers 48 -- ./program 2 0 4096
wait_for_job
cut -c 1-300 job.log
! grep -q 'heartbeats' job.log || finish_test 1 "BUG: a node that was starting workers counted as hung"
((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status"
finish_test 0 "PASS: the nodes have kept their heartbeats"
