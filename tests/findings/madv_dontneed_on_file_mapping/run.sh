#!/bin/bash
# Each rank maps a constant input file, and calls madvise(MADV_DONTNEED) after each pass to limit
# its resident memory. Rank 1's node is killed after step 4. The control omits madvise(), and has
# the same kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread
head -c 65536 /dev/zero | tr '\0' '\1' >terrain.bin

start_launcher 60 -- ./program "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival "sum 1966080"
