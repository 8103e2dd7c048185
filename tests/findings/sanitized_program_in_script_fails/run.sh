#!/bin/bash
# A rank of a healthy job runs a script, whose program was built with ThreadSanitizer. `run.sh control` adds `setarch x86_64`.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../sanitized_child_program_fails/program.c"
echo 'int main(void) { return 0; }' | cc -fsanitize=thread -x c - -o child && ./child ||
  finish_test 2 "NOT REACHED: ThreadSanitizer does not run on this host"

child_command=./child
[ "$mode" = control ] && child_command='setarch x86_64 ./child'
echo "$child_command" >script
start_job job.log --nodes 2 --workers 1 -- ./program 'sh script'
wait_for_job
cat job.log
((job_status == 0)) && grep -qx 'child status 0' job.log || finish_test 1 "BUG: the child program fails only inside a job"
finish_test 0 "PASS: the child program has run"
