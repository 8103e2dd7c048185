#!/bin/bash
# An exception leaves a critical section in a library with hidden symbols. Those of the control are visible.
source "$(dirname "$0")/../support/common.sh"
visibility=hidden
[ "$mode" = control ] && visibility=default
compile_program c++ -std=c++20 -shared -fPIC -fvisibility=$visibility "$source_directory/library.cpp" -o library.so
compile_program c++ -std=c++20 "$source_directory/program.cpp" "$PWD/library.so" -o program
start_job job.log --nodes 2 -- ./program
wait_for_job
cat job.log
grep -q '^RESULT -1' job.log && finish_test 1 "BUG: half of a critical section was committed; status $job_status"
((job_status == 1)) && grep -q 'phase incomplete' job.log && finish_test 0 "PASS: the commit was refused"
finish_test 2 "NOT REACHED: the job ended with status $job_status"
