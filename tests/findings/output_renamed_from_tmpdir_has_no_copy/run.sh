#!/bin/bash
# Rank 1 has renamed a small file from TMPDIR to a common directory on the same disk when its host is lost.
# In the control, the file's first name is in that directory too.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
mkdir disk-{0,1,2}/{tmp,results}
arguments=()
[[ $mode != control ]] || arguments=(local/results)
# Only the nodes get this TMPDIR, which exists in their mount namespaces.
unshare() { TMPDIR=$work_directory/local/tmp command unshare "$@"; }
run_job_with_lost_host 1 --common-directory "$PWD/local/results" -- ./program "${arguments[@]}"
((job_status == 0)) && grep -qs 'depth 3' disk-*/results/depth && finish_test 0 "PASS: the output exists"
((job_status == 0)) || grep -q 'its output .*depth' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the output is lost, and the job has ended with $job_status"
