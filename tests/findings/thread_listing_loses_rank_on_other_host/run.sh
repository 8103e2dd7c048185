#!/bin/bash
# Each host has a copy of an input directory on its own ext4 disk. The node of rank 1 is killed while its second thread lists that.
# `run.sh control` kills it too, but the initial thread lists it.
source "$(dirname "$0")/../support/common.sh"
scenario=second_thread
[ "$mode" = control ] && scenario=initial_thread
mode=trigger
source "$source_directory/../directory_listing_skips_entries_on_other_host/setup.sh"
compile_program cc -O1 -pthread "$source_directory/program.c" -o solver

declare_equal_disks
run_scenario '4000 tiles' program $scenario
finish_scenarios "on another host, a rank does not continue the listing of its second thread"
