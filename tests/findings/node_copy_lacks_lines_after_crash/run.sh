#!/bin/bash
# Under `tidemark node`, the output of node 1 passes through a forwarder that has not sent it yet, as that of ssh or srun may.
# The node's machine crashes with that forwarder. The control has no crash.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
run_node() {
  timeout 60 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index "$1" --run-directory run -- ./program </dev/null
}
run_node 1 | { wait_until 60 test -e continue; [[ -e crashed ]] || cat >>output; } &
run_node 2 >>output &
run_node 0 >>output &
process_ids+=($!)
is_holding() { (($(tidemark status --run-directory run | sed -n 's/^progress: \([0-9]*\) .*/\1/p') + 0 > 10)); }
wait_until 40 is_holding || finish_test 2 "NOT REACHED: the job does not run"
[[ $mode == control ]] || { touch crashed; kill_node 1; }
touch continue
wait_for_job
wait
(($(tidemark output --run-directory run | sort -u | wc -l) == 30)) || finish_test 2 "NOT REACHED: the stored output is incomplete"
line_count=$(wc -l <output)
((job_status != 0 || line_count == 30)) || finish_test 1 "BUG: status 0, but the nodes have printed $line_count of 30 lines"
finish_test 0 "PASS: status $job_status with $line_count lines"
