#!/bin/bash
# A driver writes 575 KiB to the launcher's standard input, and keeps the pipe open until it sees the
# answer. Rank 0's node is killed while 28 KiB are unread. The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
mkfifo input
timeout -k 10 90 tidemark run --nodes 3 --run-directory run -- ./program <input >job.log 2>&1 &
process_ids+=($!)
exec 3>input
seq 100000 >&3
wait_until 30 grep -q '^step 94' job.log || finish_test 2 "NOT REACHED: the job did not start"
[ "$mode" = control ] || kill_node 0
wait_until 25 grep -q '^sum 5000050000' job.log
has_answer=$((!$?))
grep -v '^step' job.log
echo "last step: $(grep '^step' job.log | tail -1)"
exec 3>&-
wait_for_job
echo "after the pipe was closed: exit status $job_status, $(grep '^sum' job.log)"
((has_answer)) || finish_test 1 "BUG: rank 0 did not get the input that had been sent 25 s earlier"
finish_test 0 "PASS: rank 0 continued at its byte"
