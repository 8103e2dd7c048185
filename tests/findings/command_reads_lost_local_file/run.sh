#!/bin/bash
# On another host, a command of rank 1 names a local file that the rank has written on the failed host.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

run_with_input 42 equal_subprocess_input
run_with_input 7 redirection_then_input
accepts_lost_rank=yes
run_with_input 12345 subprocess_input
run_with_input 12345 input_by_variable
run_with_input file directory_copy

finish_scenarios "a command has continued without its input, or a rank was lost whose command needs no lost contents"
