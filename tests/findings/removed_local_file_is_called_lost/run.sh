#!/bin/bash
# Rank 1 has entered a new directory on its host's own disk, and has written and removed a file there. Then its host is
# lost. In the control, it names the file by a path from its first working directory.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
source "$support_directory/own_disks.sh"
run_job_with_lost_host 1 -- ./program $([[ $mode == control ]] || echo enter)
((job_status == 0)) && finish_test 0 "PASS: the result is exact"
grep -q 'scratch/matrix is only on the earlier' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: a removed file makes the result unverified"
