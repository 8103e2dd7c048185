#!/bin/bash
# Rank 1's successor gets a process ID that one of the rank's threads had, as it can in another container or on
# another host. In the control it gets a new one.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o program
start_launcher 50 --failure-timeout 20 -- ./program
wait_for_failure_point
thread_id=$(sed -n 's/^THREAD //p' output)
node_groups=("-$(<run/node-0.pid)" "-$(<run/node-2.pid)")
# The other nodes must not start the successor before the identifiers are free.
kill -STOP -- "${node_groups[@]}"
kill_node 1
wait_until 10 test ! -e "/proc/$thread_id" || finish_test 2 "NOT REACHED: thread $thread_id has not ended"
touch killed
if [[ $mode != control ]]; then
  echo "$thread_id" >/proc/sys/kernel/ns_last_pid || finish_test 2 "NOT REACHED: ns_last_pid is not writable"
fi
kill -CONT -- "${node_groups[@]}"
wait_for_launcher
check_survival 3
