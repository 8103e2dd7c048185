#!/bin/bash
# On another host, rank 1 reads through its local symbolic link if that exists, and then replaces the link.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

accepts_lost_rank=yes
run_with_input 42 link_before_replacement

finish_scenarios "on another host, stat reported a symbolic link of the rank as absent"
