#!/bin/bash
# Another process removes a local file of rank 1. On another host, the rank lists it, or tests its existence and replaces it.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

accepts_lost_rank=yes
run_with_external_removal 0 entry_count
run_with_external_removal False existence_before_replacement

finish_scenarios "on another host, a listing or stat reported a removed file"
