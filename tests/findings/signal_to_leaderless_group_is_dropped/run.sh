#!/bin/bash
# After its node has crashed, rank 1 runs a shell in a new process group, which leaves a background process. It then ends
# that group, and reads its output to the end. In the control, the node does not crash.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
build_program "$source_directory/stop_group.c"
start_launcher 20 -- ./program
if [[ $mode == control ]]; then wait_for_failure_point; touch killed; else kill_node_at_failure_point; fi
wait_for_launcher
((job_status != 124 && job_status != 137)) || finish_test 1 "BUG: kill() has returned 0 without a signal, and the job hangs"
((job_status == 1)) && [[ $mode != control ]] && grep -q unverified output && finish_test 0 "PASS: the job has ended as unverified"
check_survival 0
