#!/bin/bash
# Rank 1 writes files on its host's own disk, and its node is killed. On another host, it needs none of the lost contents.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

run_with_input 7 offset_after_append
run_with_input '2000 2000 input' large_listing
run_with_input 12345 equal_thread_output
run_with_input False removal_without_shell
run_with_input 7 shorter_refill
accepts_lost_rank=yes
run_with_input True literal_wildcard
run_with_input True skipped_removal

finish_scenarios "on another host, a call that needs no lost contents lost the rank or had another result"
