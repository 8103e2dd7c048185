#!/bin/bash
# Each node has its own FUSE mount of one directory. Another program appends to the open output of rank 1, or replaces it.
# The node of rank 1 is killed. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/setup.sh"

inject_fault() {
  if [ "$scenario" = replace ]; then
    printf 'an unrelated file' >server/new && mv server/new server/output
  else
    printf '......,third' >>server/output
  fi
  (cd "$1" && kill_node 1)
  sleep 0.5
}

# Usage: check_output EXPECTED_CONTENTS
check_output() {
  [ "$mode" = control ] || [ "$(cat server/output)" = "$1" ] || finish_test 1 "BUG: the file has '$(cat server/output)', not '$1'"
}

scenario=append
: >server/output
run_scenario finished program $scenario
check_output 'first,second,third'

scenario=replace accepts_lost_rank=yes
: >server/output
run_scenario finished program $scenario
check_output 'an unrelated file'

finish_scenarios "the rank is lost although its output is the same file"
