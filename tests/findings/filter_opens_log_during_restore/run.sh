#!/bin/bash
# The repeated wrapper truncates a log, and its filter opens that log before the node has seen the end of the restore.
# The wrapper stops its node until the program has the library's descriptors and the filter has had time for its open.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../wrapper_with_buffered_filter/scenario.sh"
cat >wrapper <<'END'
[ $TIDEMARK_RANK = 1 ] || exec ./program
: >log
[ -e ready ] || { ./program | tee -a log; exit; }
node_id=$(ps -o pgid= -p $$)
kill -STOP $node_id
sh -c 'echo $$ >program.pid; exec ./program' | {
  until [ -s program.pid ] && ls "/proc/$(cat program.pid)"/fd/9?? >/dev/null 2>&1; do sleep 0.01; done
  { sleep 0.1; kill -CONT $node_id; } >/dev/null &
  tee -a log
}
END
run_scenario 'sh wrapper'
check_lines actual log
