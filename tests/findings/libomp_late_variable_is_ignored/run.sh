#!/bin/bash
# No fault. A program sets OMP_STACKSIZE for LLVM's OpenMP runtime after tdm_init_worker and before its first region.
# The control sets it before tdm_init_worker.
source "$(dirname "$0")/../support/common.sh"
require_commands clang
compile_program clang -O2 -fopenmp "$source_directory/program.c" -o program
ulimit -S -s 8192
export OMP_NUM_THREADS=2
arguments=()
[[ $mode == control ]] && arguments=(early)
# That mode does not touch the runtime, so it shows that the program is correct.
start_job phases.log --nodes 2 --workers 1 --restart phases -- ./program "${arguments[@]}"
wait_for_job
((job_status == 0)) || { cat phases.log; finish_test 2 "NOT REACHED: the program fails under --restart phases too"; }
for openmp_mode in ordered native; do
  start_job job.log --nodes 2 --workers 1 --openmp $openmp_mode -- ./program "${arguments[@]}"
  wait_for_job
  cat job.log
  ((job_status == 0)) && grep -qx 'sum 2000000' job.log ||
    finish_test 1 "BUG: the job ended with status $job_status under --openmp $openmp_mode"
done
finish_test 0 "PASS: the threads had the requested stacks"
