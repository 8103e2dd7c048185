#!/bin/bash
# The job has finished, and the launcher waits for a slow reader of its output when it gets SIGTERM, as from timeout(1).
# The control sends no signal.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/printing_steps.c"
mkfifo pipe
{ wait_until 200 test -e continue; cat >output; } <pipe &
tidemark run --nodes 2 --run-directory run -- ./program 300 >pipe </dev/null &
launcher_id=$!
has_node_exited() { [[ -s run/node-$1.pid && ! -e /proc/$(<"run/node-$1.pid") ]]; }
wait_until 60 has_node_exited 0 && wait_until 60 has_node_exited 1 || finish_test 2 "NOT REACHED: the job has not finished"
if [[ $mode == control ]]; then touch continue; else kill $launcher_id; fi
wait $launcher_id; job_status=$?
touch continue
wait
line_count=$(wc -l <output)
(((job_status == 0) == (line_count == 300))) || finish_test 1 "BUG: status $job_status with $line_count of 300 lines"
finish_test 0 "PASS: status $job_status with $line_count of 300 lines"
