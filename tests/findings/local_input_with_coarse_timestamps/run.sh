#!/bin/bash
# The disk of node 1 has timestamps in whole seconds. Each rank creates and opens a local file in the second of its
# start. The other hosts' files then get other contents, and the node of rank 1 is killed. `run.sh control` does neither.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/../equal_local_input_loses_rank/program.c" -o solver
source "$support_directory/local_disks.sh"
echo 7 >input
# An ext4 inode of 128 bytes has no field for nanoseconds.
truncate -s 16M image && mkfs.ext4 -q -I 128 image && mount -o loop image disk-1 ||
  finish_test 2 "NOT REACHED: no loop mount"

inject_fault() {
  echo 8 | tee disk-[02]/input >/dev/null
  (cd "$1" && kill_node 1)
}
accepts_lost_rank=yes
run_scenario 7 program copied
finish_scenarios "the rank reads another host's file"
