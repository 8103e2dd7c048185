#!/bin/bash
# Each finalized rank handles a SIGTERM from its child, and finishes. In `run.sh control`, it sends the signal itself.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/../own_sigterm_after_finalize_fails_job/program.c" -o program -lrt

sender=child
[[ $mode == control ]] && sender=raise
start_job output --nodes 2 -- ./program handler $sender
wait_for_job
cat output
grep -qx finished output || finish_test 2 "NOT REACHED: no rank has finished"
((job_status == 0)) || finish_test 1 "BUG: the job exited with $job_status"
finish_test 0 "PASS: the job exited with 0"
