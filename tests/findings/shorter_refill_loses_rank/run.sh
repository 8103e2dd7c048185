#!/bin/bash
# After a restart on another host, rank 1 removes its local work file with a script, writes a shorter one and reads it.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

echo 'rm -f local/work/file' >cleanup.sh
run_with_input 7 refill_after_script
run_with_input False removal_by_script
run_with_input 7 backup_by_command

finish_scenarios "a rank was lost when it read bytes that it had written on its new host"
