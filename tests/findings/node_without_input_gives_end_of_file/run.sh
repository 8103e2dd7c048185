#!/bin/bash
# Only the `tidemark node` of rank 0 has a standard input, and crashes before the rank reads it. In the control all nodes have it.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=$(head -c 32 /dev/urandom | base64)
head -c 1000 /dev/zero >input
for node in 0 1 2; do
  input_path=/dev/null
  [[ $node == 0 || $mode == control ]] && input_path=input
  {
    timeout 100 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $node --run-directory run -- ./program \
      >>output <$input_path
    echo $? >status-$node
  } &
done
health_deadline_seconds=60
wait_until_healthy 3
kill_node 0
touch continue
wait
result="status $(<status-1) with '$(<output)'"
[[ $(<status-1) == 0 && $(<output) != "read 1000 bytes" ]] && finish_test 1 "BUG: $result"
finish_test 0 "PASS: $result"
