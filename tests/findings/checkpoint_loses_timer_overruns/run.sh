#!/bin/bash
# A periodic timer's signal is blocked across ten commit checkpoints. The control takes none.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -lrt

start_job output --nodes 2 -- ./program "$mode"
wait_for_job
cat output
grep -q '^MISMATCH' output && finish_test 1 "BUG: a job without failures has lost expirations of a timer"
[ "$job_status" = 0 ] || finish_test 2 "NOT REACHED: the job ended with status $job_status"
finish_test 0 "PASS: the signals account for all expirations"
