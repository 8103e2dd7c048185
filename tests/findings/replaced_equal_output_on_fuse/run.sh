#!/bin/bash
# Each node has its own FUSE mount of one directory. Another program replaces the open output of rank 1 with a file that
# begins with the same bytes. The node of rank 1 is killed. With `run.sh control`, the new file begins with other bytes.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../replaced_output_on_fuse/setup.sh"
contents='first,another file'
[ "$mode" = control ] && contents='other,another file'

inject_fault() {
  printf %s "$contents" >server/new && mv server/new server/output
  (cd "$1" && kill_node 1)
}

: >server/output
accepts_lost_rank=yes mode=trigger run_scenario finished program replace
[ "$(cat server/output)" = "$contents" ] || finish_test 1 "BUG: the new file has '$(cat server/output)', not '$contents'"
finish_scenarios "the job has neither finished nor named a lost rank"
