#!/bin/bash
# gdb stops rank 1 directly before the kernel executes its mkdir or its append, or directly after its write. Another
# program then makes the same change, or truncates the file. The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
require_commands gdb
build_program "$source_directory/program.c"

script_mode=$mode
inject_fault() {
  local node_id=$(cat "$1/run/node-1.pid") kill_command=true
  [ "$script_mode" = control ] || kill_command="kill -KILL -$node_id"
  # The program's own call is trapped, and gives the first two stops. The library's call gives the next two.
  SHELL=/bin/sh DEBUGINFOD_URLS= env -C "$data_directory" gdb -nx -batch -readnever -p "$(pgrep -x program -P "$node_id")" \
    -ex 'handle all nostop noprint pass' -ex "catch syscall $system_call" -ex 'condition 1 $_thread == 1' \
    -ex "ignore 1 $ignored_stop_count" -ex "shell touch ../job-$job_count/continue" -ex continue \
    -ex "shell $other_change; $kill_command" >gdb.log 2>&1
  grep -q 'hit Catchpoint.*libtidemark' gdb.log || { cat gdb.log; finish_test 2 "NOT REACHED: gdb did not stop the call"; }
}

system_call=mkdir ignored_stop_count=2 other_change='mkdir claim' mode=trigger run_scenario EEXIST program mkdir
system_call=write ignored_stop_count=2 other_change='echo request >>queue' mode=trigger run_scenario 16 program append
system_call=write ignored_stop_count=3 other_change=': >queue' mode=trigger run_scenario 0 program write
finish_scenarios "a restart has misjudged whether the interrupted call took effect"
