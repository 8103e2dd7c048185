#!/bin/bash
# Each node has its own PID namespace, as on separate hosts. Node 1's process IDs start at 300, the
# others' at 1. Node 1 is killed, and its rank creates one thread per step on another node, whose
# IDs then pass 300. `run.sh control` has the same kill, but node 1's IDs start at 20000, which the
# other nodes do not reach.
source "$(dirname "$0")/../support/common.sh"
unshare --pid --fork --mount-proc true || finish_test 2 "NOT REACHED: no PID namespaces"
compile_program c++ -std=c++20 -O1 -pthread "$source_directory/threads.cpp" -o program
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
port=$((20000 + RANDOM % 10000))
for index in 0 1 2; do
  last_process_id=1
  ((index == 1)) && last_process_id=$([[ $mode == control ]] && echo 20000 || echo 300)
  unshare --pid --fork --kill-child --mount-proc bash -c 'echo $0 >/proc/sys/kernel/ns_last_pid && "$@"; echo "node status $?"' \
    $last_process_id tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --port $port --node-index $index --run-directory run \
    -- ./program </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait_until 40 grep -q READY job.log || { cat job.log; finish_test 2 "NOT REACHED: no start"; }
sleep 0.5
{ kill -KILL "${process_ids[1]}"; wait "${process_ids[1]}"; } 2>/dev/null
touch continue
wait_until 60 grep -q 'node status' job.log
sort -u job.log | cut -c 1-200
grep -q 'RESULT 1200 of' job.log && finish_test 0 "PASS: no update was lost"
grep -q RESULT job.log && finish_test 1 "BUG: two threads were inside the mutex at once, and updates were lost"
finish_test 1 "BUG: the job gave no result"
