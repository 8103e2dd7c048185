#!/bin/bash
# Rank 1 writes a file like Numba's cache below __pycache__, in a common directory on its host's own disk.
# Then its host is lost. The control has no cache.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
source "$support_directory/own_disks.sh"
for index in 0 1 2; do mkdir disk-$index/__pycache__; done
run_job_with_lost_host 1 --common-directory "$PWD/local" -- ./program $([[ $mode == control ]] || echo local/__pycache__/solver.nbi)
((job_status == 0)) && finish_test 0 "PASS: the result is exact"
grep -q '__pycache__.*only on the earlier' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: a cache below __pycache__ makes the result unverified"
