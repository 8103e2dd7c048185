#!/bin/bash
# As directory_listing_skips_entries_on_other_host, without loop devices. The offsets of tmpfs follow the order of creation.
# `run.sh control` creates the entries in the same order on each host.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/../directory_listing_skips_entries_on_other_host/program.c" -o solver
source "$support_directory/local_disks.sh"

for node in 0 1 2; do
  mount -t tmpfs tmpfs disk-$node && mkdir disk-$node/tiles || finish_test 2 "NOT REACHED: no tmpfs mount"
  if [[ $node = 1 && $mode != control ]]; then touch disk-$node/tiles/{3999..0}; else touch disk-$node/tiles/{0..3999}; fi
done
mode=trigger run_scenario '0 skipped, 0 repeated' program listing

# The copies lack an entry that the listing has not returned yet.
rm disk-[02]/tiles/2000
accepts_lost_rank=yes
mode=trigger run_scenario '0 skipped, 0 repeated' program listing

# The C library's buffer has the last entries of this listing at the failure, so the rank must continue.
rm disk-?/tiles/{1300..3999}
accepts_lost_rank=no
mode=trigger run_scenario '2700 skipped, 0 repeated' program buffered_listing

finish_scenarios "on another host, a directory listing has skipped or repeated entries"
