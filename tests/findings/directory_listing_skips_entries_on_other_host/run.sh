#!/bin/bash
# Each host has a copy of an input directory on its own ext4 disk. The node of rank 1 is killed while that lists it.
# `run.sh control` kills it too, but the disks have the same hash seed.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/program.c" -o solver
source "$support_directory/local_disks.sh"

for node in 0 1 2; do
  seed_index=$node
  [ "$mode" = control ] && seed_index=0
  mkfs.ext4 -q -N 5000 -E "hash_seed=$(cat boot-id-$seed_index)" image-$node 16M >/dev/null &&
    mount -o loop image-$node disk-$node || finish_test 2 "NOT REACHED: no loop mount"
  mkdir disk-$node/tiles && touch disk-$node/tiles/{0..3999}
done
accepts_lost_rank=yes
mode=trigger run_scenario '0 skipped, 0 repeated' program listing

# The C library's buffer has the last entries of this listing at the failure, so the rank must continue.
rm disk-?/tiles/{1300..3999}
accepts_lost_rank=no
mode=trigger run_scenario '2700 skipped, 0 repeated' program buffered_listing

finish_scenarios "on another host, a directory listing has skipped or repeated entries"
