#!/bin/bash
# Runs a program with a preloaded library whose mmap calls mmap64.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
cc -shared -fPIC $([[ $mode == control ]] && echo -DIS_CONTROL) "$source_directory/interposer.c" -o interposer.so ||
  finish_test 2 "NOT REACHED: the library does not build"
start_job job.log --nodes 2 -- env "LD_PRELOAD=$PWD/interposer.so" ./program
wait_for_job
cat job.log
((job_status == 0)) || finish_test 1 "BUG: the job has status $job_status"
finish_test 0 "PASS: the job has status 0"
