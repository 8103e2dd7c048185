#!/bin/bash
# Kills a node of a deterministic Python solver with a thread pool, after rank 0 has imported a
# module that had no bytecode file yet. `control` makes Python write no bytecode files.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/python_solver.sh"
export OMP_NUM_THREADS=1
select_python_with_wheel scipy
# One arena excludes the allocator's own file access, which is a separate cause of divergence.
export MALLOC_ARENA_MAX=1
[ "$1" = control ] || unset PYTHONDONTWRITEBYTECODE
compare_disturbed_jobs
