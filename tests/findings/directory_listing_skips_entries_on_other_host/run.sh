#!/bin/bash
# Each host has a copy of an input directory on its own ext4 disk. The node of rank 1 is killed while that lists it.
# `run.sh control` kills it too, but the disks have the same hash seed.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/setup.sh"

declare_equal_disks
mode=trigger run_scenario '0 skipped, 0 repeated' program listing

# The C library's buffer has the last entries of this listing at the failure, so the rank must continue.
rm disk-?/tiles/{1300..3999}
declare_equal_disks
mode=trigger run_scenario '2700 skipped, 0 repeated' program buffered_listing

finish_scenarios "on another host, a directory listing has skipped or repeated entries"
