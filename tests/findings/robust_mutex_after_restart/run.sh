#!/bin/bash
# After a restart, rank 1 contends for robust, priority-inheritance and process-shared mutexes with a restored thread
# and with a new one, which then exit as their owners. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE -pthread "$source_directory/program.c" -o program

run_scenario '0 and 0 errors' program mutexes
[ "$mode" = control ] || grep -q 'evicted node 1' job-1/messages || finish_test 2 "NOT REACHED: rank 1 did not restart"

finish_scenarios "a mutex fails or hangs after a restart"
