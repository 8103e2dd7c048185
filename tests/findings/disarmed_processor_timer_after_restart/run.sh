#!/bin/bash
# The program uses ITIMER_PROF during its start, disarms it by zeroing it_value, and restores the
# default action of SIGPROF. Rank 1's node is killed later. The control zeroes it_interval too, and
# has the same kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread

start_launcher 60 -- ./program "$mode"
kill_node_at_failure_point
wait_for_launcher
check_survival "done"
