#!/bin/bash
# A healthy job sends a shared array with MSG_ZEROCOPY to a slow receiver. `run.sh control` sends a
# local array.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/sender.c"
start_job job.log --nodes 2 -- ./program "$mode"
wait_for_job
cut -c 1-200 job.log
grep -q 'RESULT 0 of' job.log && finish_test 0 "PASS: the receiver got the array's bytes"
grep -q RESULT job.log && finish_test 1 "BUG: the receiver got other bytes than were sent; job status $job_status"
grep -q '^send(' job.log && finish_test 1 "BUG: the flag was refused"
finish_test 2 "NOT REACHED: no result"
