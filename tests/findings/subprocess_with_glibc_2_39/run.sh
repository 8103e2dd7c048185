#!/bin/bash
# Each rank runs a command with system(). Nothing fails. The program uses the glibc of the host, or
# the one in the optional GLIBC_DIRECTORY (which has libc.so.6 and ld-linux-x86-64.so.2). If that is
# older than 2.39, it makes the clone3() call of a newer posix_spawn() itself. The control uses
# --restart phases, which has no call filter.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
select_glibc
compile_program cc -O1 "$source_directory/program.c" -o program -pthread "${link_options[@]}"
options=()
[ "$mode" = control ] && options=(--restart phases)

start_launcher 60 "${options[@]}" -- ./program
wait_for_launcher
grep -q '^RESULT' output || finish_test 2 "NOT REACHED: the job printed no result"
[ "$job_status" = 0 ] && [ "$(grep -c '^RESULT wait status 0$' output)" = 3 ] && [ "$(cat ranks.txt | wc -l)" = 3 ] &&
  finish_test 0 "PASS: the command ran once in each rank"
finish_test 1 "BUG: the command did not run ($(grep -m 1 '^RESULT' output); 31 is SIGSYS), and the job status is $job_status"
