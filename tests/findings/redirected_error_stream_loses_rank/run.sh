#!/bin/bash
# A wrapper runs `program >log 2>&1`. The node of rank 1 is killed.
# `run.sh control` kills it too, but the wrapper redirects only the standard output.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
redirection='2>&1'
[ "$mode" = control ] && redirection=

export CONTINUE_PATH=$work_directory/continue
start_job job.log --nodes 3 -- sh -c "exec ./program >log.\$TIDEMARK_RANK $redirection"
wait_until 30 test -e ready || finish_test 2 "NOT REACHED: rank 1 did not reach the marker"
health_deadline_seconds=40 wait_until_healthy 3
kill_node 1
sleep 0.5
touch continue
wait_for_job
grep -m1 'is lost' job.log
[ $job_status = 0 ] || finish_test 1 "BUG: the job exited with $job_status"
[ "$(paste -sd ' ' log.1)" = "banner finished" ] || finish_test 1 "BUG: log.1 has '$(cat log.1)'"
finish_test 0 "PASS: the log equals that of an undisturbed job"
