#!/bin/bash
# A worker gets SIGTERM inside a barrier or an acquire, and its exit flushes an append. In the last job its node gets it.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"

inject_fault() {
  kill -TERM "$(pgrep -x program -P "$(cat "$1/run/node-1.pid")")"
  sleep 0.5
}
run_scenario finished program barrier
run_scenario finished program lock
inject_fault() {
  kill -TERM "$(cat "$1/run/node-1.pid")"
  sleep 0.5
}
run_scenario finished program barrier
for job in 1 2 3; do
  diff <(printf 'one\ntwo\n') data-$job/lines.txt || ((++failure_count))
done
finish_scenarios "an exit after SIGTERM has repeated an append, or ended the job"
