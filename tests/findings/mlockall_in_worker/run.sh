#!/bin/bash
# The program locks its memory with mlockall() before tdm_init_worker(), and updates a shared array.
# Nothing fails. The control omits mlockall().
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread

start_launcher 60 -- ./program "$mode"
wait_for_launcher
grep -q '^mlockall' output && finish_test 2 "NOT REACHED: mlockall is not permitted (see ulimit -l)"
[ "$job_status" = 0 ] && grep -q '^RESULT sum 98304$' output && finish_test 0 "PASS: the result is correct"
finish_test 1 "BUG: a healthy job ended with status $job_status"
