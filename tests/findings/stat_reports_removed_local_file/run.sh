#!/bin/bash
# On another host, rank 1 tests the existence of its local file, which a script or another process may have removed.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

run_with_input 7 replacement_after_test
run_with_input 'input renamed work' rename_after_test

accepts_lost_rank=yes
echo 'rm -f local/work/file' >cleanup.sh
run_with_input False removal_by_script
run_with_external_removal False existence

finish_scenarios "on another host, stat reported a removed file, or lost a rank that replaces the file"
