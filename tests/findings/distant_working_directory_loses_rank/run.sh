#!/bin/bash
# Another program moves the working directory of rank 1 below 25,000 other entries, and its node is killed.
# `run.sh control` does the same without those entries.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../replaced_working_directory/setup.sh"

# The restore needs birth times, which the file system of TMPDIR may lack. ext4 has them in inodes of 256 bytes.
mkdir disk && truncate -s 64M image && mkfs.ext4 -q -I 256 -N 30000 image && mount -o loop image disk ||
  finish_test 2 "NOT REACHED: no loop mount"
data_root=$PWD/disk
mkdir -p disk/archive/year/month
[ "$mode" = control ] || (cd disk/archive && seq 25000 | xargs touch)

inject_fault() {
  mv "$data_directory/case" disk/archive/year/month
  (cd "$1" && kill_node 1)
}

mode=trigger run_scenario present program after_init
finish_scenarios "the rank does not continue in its moved working directory"
