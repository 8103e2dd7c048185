#!/bin/bash
# The run directory of `tidemark node` fills up with the output of rank 1. Then no node may exit with 0, also not one whose ranks
# are silent. In the control it is large enough.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/printing_steps.c"
export TIDEMARK_SECRET=$(head -c 32 /dev/urandom | base64)
size=128k expected_statuses='1 1 1'
[[ $mode == control ]] && size=1m expected_statuses='0 0 0'
mkdir run && mount -t tmpfs -o size=$size none run || finish_test 2 "NOT REACHED: no tmpfs"
for node in 0 1 2; do
  {
    timeout 100 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $node --run-directory run -- ./program 300 \
      >>output </dev/null
    echo $? >status-$node
  } &
done
wait
result="statuses $(cat status-? | xargs), $(tidemark output --run-directory run | wc -l) stored and $(wc -l <output) printed lines"
[[ $result == "statuses $expected_statuses, "*" 300 printed lines" ]] || finish_test 1 "BUG: $result"
finish_test 0 "PASS: $result"
