#!/bin/bash
# Rank 1 creates a symbolic link on its host's own disk, its node is killed, and it uses that path on another host.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

run_with_input 42 replaced_link
run_with_input 42 equal_link
run_with_input input removed_link
accepts_lost_rank=yes
run_with_input True link_existence

finish_scenarios "on another host, a symbolic link was silently absent, or lost a rank that does not need it"
