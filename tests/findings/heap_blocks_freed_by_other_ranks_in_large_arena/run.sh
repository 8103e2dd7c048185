#!/bin/bash
# In each step every rank allocates and fills 1 MiB, and frees the block that its neighbour
# allocated in the previous step. At most 2 MiB per rank are allocated at any time. The arenas have
# 1 GiB, and the memory limit is 128 MiB. In "control", each rank frees its own previous block.
# "small_arena" keeps the neighbour's free, with arenas of 8 MiB.
source "$(dirname "$0")/../support/common.sh"
owner_offset=1
arena_mebibytes=1024
[ "${1:-}" = control ] && owner_offset=0
[ "${1:-}" = small_arena ] && arena_mebibytes=8
compile_program cc -O2 "$source_directory/pass_blocks.c" -o pass_blocks
timeout -k 5 150 tidemark run --nodes 3 --memory-limit 128M --failure-timeout 30 \
  -- ./pass_blocks $owner_offset $arena_mebibytes > output.log 2>&1
status=$?
grep -v '^step' output.log | cut -c1-240
last_step=$(grep '^step' output.log | tail -1)
if [ $status = 1 ] && [ -n "$last_step" ] && grep -q 'leaves nothing for its workers\|uncommitted pages, twins and diffs of' output.log; then
  finish_test 1 "BUG: the job ran out of memory after $last_step, with 6 MiB allocated in all"
fi
[ $status = 0 ] && [ "$last_step" = "step 149" ] || finish_test 2 "NOT REACHED: status $status"
finish_test 0 "PASS: 150 steps finished"
