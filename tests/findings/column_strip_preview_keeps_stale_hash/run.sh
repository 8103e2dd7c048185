#!/bin/bash
# With --exclusive-pages, rank 1 sweeps a column strip that needs more mappings than its budget, and then writes a few
# of its cells under a lock. Its node then crashes. The control writes those cells after the release.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
(($(cat /proc/sys/vm/max_map_count) <= 65530)) || finish_test 2 "NOT REACHED: vm.max_map_count exceeds 65530"
build_program "$source_directory/program.c"
arguments=()
[[ $mode != control ]] || arguments=(after_release)
start_launcher 180 --exclusive-pages --max-replay-time 600 -- ./program "${arguments[@]}"
wait_until 120 grep '^READY' output
kill_node_at_failure_point
wait_for_launcher
check_survival 72
