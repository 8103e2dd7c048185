#!/bin/bash
# The program handles its signals on a thread that calls sigwait() with a full set, and starts that
# thread before tdm_init_worker(). Nothing fails. The control waits only for SIGUSR2.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread

start_launcher 60 -- ./program "$mode"
wait_for_launcher
[ "$job_status" = 0 ] && grep -q '^RESULT done' output && finish_test 0 "PASS: the job finished"
finish_test 1 "BUG: a healthy job ended with status $job_status"
