#!/bin/bash
# Combined loops with firstprivate and lastprivate, or linear. The control lacks those clauses.
source "$(dirname "$0")/../support/common.sh"
options=()
[[ $mode == control ]] && options=(-DCONTROL)
compile_program gcc -O2 -fopenmp "${options[@]}" "$source_directory/program.c" -o program
start_job output --nodes 2 --workers 1 --env OMP_NUM_THREADS=2 -- ./program
wait_for_job
cat output
((job_status == 0)) && grep -q -x 'RESULT 1000 1000' output && finish_test 0 "PASS: all iterations ran"
finish_test 1 "BUG: the loops did not run 1000 iterations each; the job ended with status $job_status"
