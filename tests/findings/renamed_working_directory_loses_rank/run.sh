#!/bin/bash
# Another program renames the working directory of rank 1, whose node is then killed. `run.sh control` does neither.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../replaced_working_directory/setup.sh"

# The restore needs birth times, which the file system of TMPDIR may lack. ext4 has them in inodes of 256 bytes.
mkdir disk && truncate -s 16M image && mkfs.ext4 -q -I 256 image && mount -o loop image disk ||
  finish_test 2 "NOT REACHED: no loop mount"
data_root=$PWD/disk

for scenario in before_init after_init; do run_scenario present program $scenario; done
finish_scenarios "the rank does not continue in its renamed working directory"
