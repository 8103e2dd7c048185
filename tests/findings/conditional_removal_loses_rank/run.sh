#!/bin/bash
# On another host, rank 1 removes its local files or links after a test, or appends with `tee`. It reads none of them.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

run_with_input 7 removal_after_test
run_with_input 7 removal_in_branch
run_with_input 7 removal_in_loop
run_with_input 8 append_with_tee
run_with_input input listed_link
accepts_lost_rank=yes
run_with_input False removal_of_other_file

finish_scenarios "a rank was lost that needs no lost contents, or a command has skipped a removal"
