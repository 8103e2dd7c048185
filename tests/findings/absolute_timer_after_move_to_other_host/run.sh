#!/bin/bash
# Three nodes run with different monotonic clocks, as on three hosts. After rank 1 has moved to
# another node, it waits for a POSIX timer with an absolute CLOCK_MONOTONIC deadline. It needs time
# namespaces. The control uses a relative timer, and has the same clocks and kill.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -pthread
unshare --time --fork true 2>/dev/null || finish_test 2 "NOT REACHED: time namespaces are unavailable"
export TIDEMARK_SECRET=$(od -An -N16 -tx1 /dev/urandom | tr -d ' ')
port=$((20000 + RANDOM % 10000))

run_node() {
  timeout -k 2 25 unshare --time --monotonic "$2" --boottime "$2" --fork --kill-child \
    tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --port "$port" --node-index "$1" --workers 3 \
    --run-directory run -- ./program "$mode" >>output 2>&1 </dev/null &
}
run_node 2 0
# This host has been up for one day longer.
run_node 1 86400
run_node 0 0
launcher_pid=$!
kill_node_at_failure_point
wait_for_launcher
check_survival "expired"
