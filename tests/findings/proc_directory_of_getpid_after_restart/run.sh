#!/bin/bash
# Each rank reads its resident memory with psutil, which opens /proc/PID/statm with the PID from
# getpid(). Rank 1's node is killed before that. The control opens /proc/self/statm, and has the
# same kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
select_python psutil

start_launcher 60 -- "$python" "$source_directory/program.py" "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival "True"
