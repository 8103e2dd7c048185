#!/bin/bash
# Rank 0 fills a 64 MiB array in commits of 2 MiB. Later it scans the array and changes 256 cells,
# so 1 MiB of pages, in one interval. Its node can hold about 20 MiB. In "control", rank 1 fills the
# array, and rank 0's scan is the same.
source "$(dirname "$0")/../support/common.sh"
filling_rank=0
[ "${1:-}" = control ] && filling_rank=1
compile_program cc -O1 "$source_directory/clamp_cells.c" -o clamp_cells
timeout -k 5 150 tidemark run --nodes 4 --memory-limit 64M --failure-timeout 30 -- ./clamp_cells $filling_rank > output.log 2>&1
status=$?
cat output.log
grep -q '^initialized' output.log || finish_test 2 "NOT REACHED: the initialization failed with status $status"
if grep -q 'uncommitted pages' output.log; then
  finish_test 1 "BUG: an interval that writes 256 pages (1 MiB) ended the job for about 20 MB of uncommitted pages (status $status)"
fi
[ $status = 0 ] && grep -q '^clamped 256$' output.log || finish_test 2 "NOT REACHED: status $status"
finish_test 0 "PASS: the interval committed its 256 pages"
