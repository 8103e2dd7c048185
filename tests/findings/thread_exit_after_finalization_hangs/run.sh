#!/bin/bash
# The program's only thread calls pthread_exit after tdm_finalize_worker. With `run.sh control` it returns.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
job_timeout_seconds=20 start_job job.log --nodes 2 --workers 1 -- ./program "$mode"
wait_for_job
cat job.log
grep -q FINALIZED job.log || finish_test 2 "NOT REACHED: the program did not finalize"
((job_status == 0)) || finish_test 1 "BUG: the job has not exited with 0 within 20 s (status $job_status)"
finish_test 0 "PASS: the job has exited with 0"
