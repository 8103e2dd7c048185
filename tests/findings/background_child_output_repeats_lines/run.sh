#!/bin/bash
# A rank's background command prints a line after system() has returned, and ends. The rank's node
# is killed later, when the rank is protected. The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
start_job job.log --nodes 3 -- ./program
wait_until 30 grep -q '^background' job.log || finish_test 2 "NOT REACHED: no background output"
is_protected() { tidemark status --run-directory run --json | python3 -c '
import json, sys
sys.exit(not json.load(sys.stdin)["ranks"][1]["is_protected"])'; }
wait_until 30 is_protected || finish_test 1 "BUG: the rank stays unprotected after the command's end"
line_count=$(grep -c '^step' job.log)
wait_until 30 grep -q "^step $((line_count + 5))$" job.log || finish_test 2 "NOT REACHED: no further steps"
[ "$mode" = control ] || kill_node 1
touch stop
wait_for_job
grep -v '^step' job.log
((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status"
awk '/^step/ && $2 != count++ { exit 1 }' job.log || finish_test 1 "BUG: lines are repeated or missing, with status 0"
finish_test 0 "PASS: each line appeared once"
