#!/bin/bash
# Each node has its own FUSE mount of one directory. Another program overwrites the last write of rank 1 in the same file.
# The node of rank 1 is killed. `run.sh control` does neither.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../replaced_output_on_fuse/setup.sh"

inject_fault() {
  printf FIRST 1<>server/output
  (cd "$1" && kill_node 1)
}

: >server/output
run_scenario finished program overwrite
finish_scenarios "the rank is lost although its output is the same file"
