#!/bin/bash
# Under `tidemark node`, node 1 gets SIGTERM while its rank's output ends with an incomplete line of many writes. The control
# sends SIGKILL.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=$(head -c 32 /dev/urandom | base64)
signal=TERM
[[ $mode == control ]] && signal=KILL
for node in 0 1 2; do
  {
    timeout 100 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $node --run-directory run -- ./program \
      >>output </dev/null
    echo $? >status-$node
  } &
done
has_printed() { (($(tidemark status --run-directory run | sed -n 's/^progress: \([0-9]*\) .*/\1/p') + 0 > 22)); }
wait_until 60 has_printed || finish_test 2 "NOT REACHED: the job does not run"
kill -$signal "$(cat run/node-1.pid)"
wait_until 20 test -s status-1
touch continue
wait
zero_count=$(tr -cd 0 <output | wc -c)
[[ $(<status-0) == 0 && $zero_count == 100000 ]] || finish_test 1 "BUG: status $(<status-0) with $zero_count bytes instead of 100000"
finish_test 0 "PASS: each byte has appeared once"
