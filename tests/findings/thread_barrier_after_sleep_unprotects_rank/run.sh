#!/bin/bash
# The scenario of openmp_single_barrier_unprotects_rank, in which the thread also sleeps before each barrier, and the initial one spins.
source "$(dirname "$0")/../support/common.sh"
source_directory=$source_directory/../openmp_single_barrier_unprotects_rank
compile_program cc -O1 -D_GNU_SOURCE -pthread -fopenmp "$source_directory/program.c" -o program
THREAD_WAIT_POLICY=active THREAD_EVENTS="clock sleep" run_case 150
