#!/bin/bash
# A rank prints after an event while it has a temporary buffer of 1,100 MiB, which no checkpoint may have.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
start_job job.log --nodes 2 --summary -- ./program
wait_for_job
cat job.log
((job_status == 0)) || finish_test 1 "BUG: the job has exit status $job_status"
grep -Eq 'checkpoints: [0-9]+ with [0-9]{1,3}[.][0-9] MB' job.log || finish_test 1 "BUG: a checkpoint has the buffer"
finish_test 0 "PASS: no checkpoint has the buffer"
