#!/bin/bash
# The setup and the subprocesses of rank 1 change paths on its host's own disk, before and after its node is killed.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

run_with_input 42 copy_by_subprocess
run_with_input 42 copy_before_init
run_with_input 2 rewrite_by_subprocess
run_with_input 'input new work' listing_after_command
run_with_input 'input False' removal_by_command
accepts_lost_rank=yes
run_with_input 1 output_by_variable
run_with_input 1 subprocess_argument

finish_scenarios "on another host, a call on a local path had another result"
