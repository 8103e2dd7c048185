#!/bin/bash
# Rank 1's file is truncated during its restart, and the rank's next action is a checkpoint. The job may continue or
# report the truncation, but must end. `run.sh control` leaves the file intact.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
echo '[ -e killed ] && touch restarted && until [ -e truncated ]; do sleep 0.1; done; exec "$@"' >delay_restore.sh
job_timeout_seconds=40 start_job job.log --nodes 3 --max-replay-time 0.5 --restore-prefix 'sh delay_restore.sh' -- env ./program
wait_until 20 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: rank 1 did not arrive"; }
touch killed
kill_node 1
wait_until 10 test -e restarted || { cat job.log; finish_test 2 "NOT REACHED: rank 1 did not restart"; }
[[ $mode == control ]] || : >result.txt
touch truncated
# The node asks for a checkpoint meanwhile.
sleep 3
touch resume
wait_for_job
cat job.log
((job_status == 0)) && finish_test 0 "PASS: the job finished"
((job_status == 1)) && grep -q "truncated.*result.txt" job.log && finish_test 0 "PASS: the job reported the truncation"
finish_test 1 "BUG: status $job_status"
