#!/bin/bash
# A wrapper runs strace, and then writes a file on the host's own disk. Host 1 is lost.
# In the control, it runs another command.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/../wrapper_output_after_helper_is_lost/program.c"
require_commands strace
helper='strace -o /dev/null true'
[[ $mode == control ]] && helper=/bin/true
run_job_with_lost_host 1 --common-directory "$PWD/local" -- \
  bash -c "$helper"'; echo "depth 3" >local/result-$TIDEMARK_RANK; exec ./program'
((job_status == 0)) && grep -qs 'depth 3' disk-*/result-1 && finish_test 0 "PASS: the output exists"
((job_status == 1)) && grep -q 'rank 1 is unverified' job.log && finish_test 0 "PASS: the rank is unverified"
((job_status == 0)) || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: status 0, and no host has the output of rank 1"
