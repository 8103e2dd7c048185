#!/bin/bash
# Rank 1's open file is removed during its restart, which therefore fails while its node asks for a checkpoint.
# The job must report the file, and end. `run.sh control` leaves the file intact.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
echo '[ -e killed ] && touch restarted && until [ -e removed ]; do sleep 0.1; done; exec "$@"' >delay_restore.sh
job_timeout_seconds=40 start_job job.log --nodes 3 --max-replay-time 0.5 --restore-prefix 'sh delay_restore.sh' -- env ./program
wait_until 20 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: rank 1 did not arrive"; }
touch killed
kill_node 1
wait_until 10 test -e restarted || { cat job.log; finish_test 2 "NOT REACHED: rank 1 did not restart"; }
[[ $mode == control ]] || rm result.txt
touch removed
# The node asks for a checkpoint meanwhile.
sleep 3
touch resume
wait_for_job
cat job.log
[[ $mode == control ]] && ((job_status == 0)) && finish_test 0 "PASS: the job finished"
[[ $mode != control ]] && ((job_status == 1)) && grep -q "result.txt" job.log && finish_test 0 "PASS: the job reported the file"
finish_test 1 "BUG: status $job_status"
