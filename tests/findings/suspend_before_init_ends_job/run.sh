#!/bin/bash
# Rank 0 needs 3 s before tdm_init_worker. Meanwhile Ctrl-Z suspends the job for longer than
# --start-timeout. The control suspends it equally long, but after all ranks have initialized.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/grid_steps.c"
cat >wrapper <<'END'
if [ "$TIDEMARK_RANK" = 0 ]; then sleep 1; echo SETUP; sleep 1; sleep 1; fi
exec ./program 20 100000 4096
END
# Without job control, SIGTSTP may be discarded.
set -m
tidemark run --nodes 3 --start-timeout 8 -- sh wrapper >job.log 2>&1 </dev/null &
launcher_id=$!
set +m
[[ $mode == control ]] && awaited_line=STEP || awaited_line=SETUP
wait_until 15 grep $awaited_line job.log || finish_test 2 "NOT REACHED: the job did not start"
kill -TSTP $launcher_id
sleep 10
kill -CONT $launcher_id
wait $launcher_id; job_status=$?
grep -v STEP job.log
((job_status == 0)) && finish_test 0 "PASS: the job continued"
finish_test 1 "BUG: the job ended with status $job_status after the suspension"
