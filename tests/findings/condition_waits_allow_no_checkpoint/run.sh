#!/bin/bash
# Three ranks take turns under one lock, which only their condition waits release. Node 1 crashes after 450
# turns. `run.sh control` also releases and acquires the lock after each turn.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
should_release=0; [[ $mode == control ]] && should_release=1
build_program "$source_directory/program.c"
start_launcher 35 --max-replay-time 1 -- ./program "$should_release"
kill_node_at_failure_point
wait_for_launcher
[[ $job_status == 0 && $result == done ]] && finish_test 0 "PASS: the job survived the failure"
finish_test 1 "BUG: one crash ended or stalled a job whose ranks commit in every turn"
