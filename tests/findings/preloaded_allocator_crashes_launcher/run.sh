#!/bin/bash
# LD_PRELOAD names an allocator that lacks the sized operator delete. The control preloads nothing.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/counter_steps.c"
compile_program c++ -std=c++17 -O1 -shared -fPIC "$source_directory/allocator.cpp" -o allocator.so
[ "$mode" = control ] && library= || library=$PWD/allocator.so
touch continue
timeout 100 env LD_PRELOAD="$library" tidemark run --nodes 3 -- ./program >job.log 2>&1 </dev/null
job_status=$?
tail -n 3 job.log
((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status"
finish_test 0 "PASS: the job has succeeded"
