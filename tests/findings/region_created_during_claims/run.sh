#!/bin/bash
# Seven of eight ranks wait at their first bulk barrier. The packets between the barrier's root and
# one other node are then dropped for 1 s, in which the eighth rank creates its region, writes it
# and arrives. The control drops no packets.
source "$(dirname "$0")/../support/common.sh"
require_commands nft ss
compile_program cc -O2 "$source_directory/program.c" -o program

# Nodes 5 and 6 are children of the root, node 0, in the barrier's tree, but not in the tree of migration plans.
for node in 5 6 5; do
  [ "$mode" = control ] && node=0
  run_python run_job.py 0 "$node" >output 2>&1
  cat output
  if grep -q '^MISMATCH' output; then
    finish_test 1 "BUG: a write before the barrier is lost after 1 s of packet loss between nodes 0 and $node"
  fi
  grep -q '^exit status' output || finish_test 2 "NOT REACHED: the driver failed"
  grep -q '^finished' output && grep -q '^exit status 0' output ||
    finish_test 1 "BUG: the job did not survive 1 s of packet loss between nodes 0 and $node"
done
finish_test 0 "PASS: every rank read all writes in 3 jobs"
