#!/bin/bash
# Kills a node of a deterministic Python solver whose thread pool returns arrays. `control` gives
# the C library's allocator one arena, so that it never reads /proc/sys/vm/overcommit_memory.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/python_solver.sh"
export OMP_NUM_THREADS=1
select_python_with_wheel
[ "$1" = control ] && export MALLOC_ARENA_MAX=1
compare_disturbed_jobs
