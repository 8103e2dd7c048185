#!/bin/bash
# Rank 0 locks the second part of a shared array with mlock2, updates every 16th page for some
# steps, and then reads all pages. "control" omits mlock2. The bug needs a kernel with guard markers
# (Linux 6.15).
source "$(dirname "$0")/../support/common.sh"
is_locking=1
[ "${1:-}" = control ] && is_locking=0
compile_program cc -O2 "$source_directory/lock_part.c" -o lock_part
timeout -k 5 30 tidemark run --nodes 2 -- ./lock_part $is_locking > output.log 2>&1
status=$?
cat output.log
[ $status = 77 ] && finish_test 2 "NOT REACHED: mlock2 needs a higher ulimit -l"
if [ $status = 124 ] && grep -q '^reading' output.log && ! grep -q '^sum' output.log; then
  finish_test 1 "BUG: reading 4 MiB did not finish within 30 s"
fi
[ $status = 0 ] && grep -q '^sum 256$' output.log || finish_test 2 "NOT REACHED: status $status"
finish_test 0 "PASS: the job finished"
