#!/bin/bash
# The wrapper writes a file on its host's own disk, lists the program's libraries, and starts the program. Host 1 is lost.
# The control omits ldd.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/own_disks.sh"
[[ -x /lib/ld-linux.so.2 ]] || finish_test 2 "NOT REACHED: the 32-bit C library is missing"
host_list=127.0.0.1,127.0.0.2,127.0.0.3
build_program "$source_directory/program.c"
command='ldd ./program >/dev/null'
[[ $mode != control ]] || command=true
run_job_with_lost_host 1 -- bash -c 'echo "depth 3" >local/result-$TIDEMARK_RANK; '"$command; exec ./program"
((job_status == 0)) && grep -qs 'depth 3' disk-*/result-1 && finish_test 0 "PASS: the output exists"
((job_status == 0)) && finish_test 1 "BUG: the output of rank 1 is lost, and the job has ended with 0"
grep -q 'rank 1 is unverified' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 0 "PASS: the job has reported the loss"
