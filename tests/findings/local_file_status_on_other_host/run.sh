#!/bin/bash
# Rank 1 changes paths on its host's own disk, its node is killed, and it uses them on another host.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

run_with_input 'input work' listing
run_with_input input tree_removal
run_with_input 'EEXIST EEXIST ENOTEMPTY' errors
run_with_input False removed_input
run_with_input 42 temporary_directory
run_with_input 7 shorter_rewrite
run_with_input 12345678 signature_probe
run_with_input 5 append_offset
accepts_lost_rank=yes
run_with_input 'False 5' rename
run_with_input 72345 partial_rewrite
run_with_input 12345 update_or_create
for node in 0 1 2; do mount -t tmpfs tmpfs disk-$node || finish_test 2 "NOT REACHED: no tmpfs mount"; done
run_with_input 52 mapped_increment

finish_scenarios "on another host, a call on a local path had another result"
