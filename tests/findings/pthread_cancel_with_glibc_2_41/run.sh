#!/bin/bash
# Each rank cancels and joins a thread that is blocked in read(). Nothing fails. It needs glibc
# 2.41, from the host or from GLIBC_DIRECTORY (which has libc.so.6 and ld-linux-x86-64.so.2). The
# control uses --restart phases, which has no call filter.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
select_glibc
compile_program cc -O1 "$source_directory/program.c" -o program -pthread "${link_options[@]}"
[ "$(./program minor_version)" -ge 41 ] ||
  finish_test 2 "NOT REACHED: glibc is older than 2.41; set GLIBC_DIRECTORY to the directory of a newer libc.so.6"
options=()
[ "$mode" = control ] && options=(--restart phases)

start_launcher 20 "${options[@]}" -- ./program
wait_for_launcher
[ "$job_status" = 0 ] && [ "$(grep -c '^RESULT cancelled$' output)" = 3 ] && finish_test 0 "PASS: all threads were cancelled"
finish_test 1 "BUG: pthread_join() did not return; the job status is $job_status (124 is the timeout)"
