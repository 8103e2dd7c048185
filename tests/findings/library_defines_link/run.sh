#!/bin/bash
# A shared library of the program defines its own link() and unlink(). The control renames them.
source "$(dirname "$0")/../support/common.sh"
definitions=()
[[ $mode != control ]] || definitions=(-Dlink=add_values -Dunlink=decrement_value)
compile_program cc -shared -fPIC "${definitions[@]}" "$source_directory/list.c" -o liblist.so
compile_program cc "${definitions[@]}" "$source_directory/program.c" "$PWD/liblist.so" -o program
start_job job.log --nodes 3 -- ./program
wait_for_job
cat job.log
((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status"
finish_test 0 "PASS: the library's functions are unchanged"
