#!/bin/bash
# Each host has a copy of an input directory on its own ext4 disk. The node of rank 1 is killed while that lists it.
# `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../directory_listing_skips_entries_on_other_host/setup.sh"

declare_equal_disks
run_scenario '0 skipped, 0 repeated' program seekdir
finish_scenarios "on another host, the rank does not continue its directory listing"
