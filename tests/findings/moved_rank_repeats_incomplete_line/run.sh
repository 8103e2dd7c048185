#!/bin/bash
# Under `tidemark node`, node 1 crashes and returns, so rank 1 moves back to it. In the control it
# does not return.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
mkdir -m 700 membership
start_node() {
  timeout -k 5 90 tidemark node --node-index "$1" --hosts 127.0.0.1,127.0.0.2,127.0.0.3 --membership-directory membership \
    --run-directory run --verbose -- ./program >>"output-$1" 2>>job.log </dev/null &
}
health_deadline_seconds=70
for index in 0 1 2; do start_node $index; done
wait_until_healthy 3
kill_node 1
wait_until_healthy 2
sleep 2
if [ "$mode" != control ]; then
  start_node 1
  size=$(stat -c %s output-1)
  has_moved_back() { (($(stat -c %s output-1) > size)); }
  wait_until 30 has_moved_back || { cat job.log; finish_test 2 "NOT REACHED: rank 1 has not moved back"; }
fi
touch stop
wait
repeated_count=$(cat output-? | tr , '\n' | grep : | sort | uniq -d | wc -l)
grep -c '1:' output-?
# The last write before the crash may be repeated.
((repeated_count <= 2)) || finish_test 1 "BUG: $repeated_count writes appear twice"
finish_test 0 "PASS: $repeated_count writes appear twice"
