#!/bin/bash
# Under `tidemark node --restart phases`, node 1 crashes while the reader of its output is slow. The control uses --restart auto.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/printing_steps.c"
export TIDEMARK_SECRET=$(head -c 32 /dev/urandom | base64)
restart_mode=phases
[[ $mode == control ]] && restart_mode=auto
for node in 0 1 2; do
  {
    timeout 100 tidemark node --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $node --restart $restart_mode \
      --run-directory run -- ./program 300 </dev/null
    echo $? >status-$node
  } | { wait_until 100 test -e continue; cat >output-$node; } &
done
# The pipe holds fewer than 66 lines.
barrier_count=0
has_job_stalled() {
  local previous_count=$barrier_count
  sleep 0.5
  barrier_count=$(tidemark status --run-directory run | sed -n 's/^progress: \([0-9]*\) .*/\1/p')
  ((barrier_count >= 10 && barrier_count == previous_count))
}
wait_until 60 has_job_stalled || finish_test 2 "NOT REACHED: the job has not waited for the reader"
kill_node 1
wait_until 20 test -s status-1
touch continue
wait
line_count=$(cat output-* | cut -c 1-11 | sort -u | wc -l)
[[ $(<status-0) == 0 && $line_count == 300 ]] || finish_test 1 "BUG: status $(<status-0) with $line_count of 300 lines"
finish_test 0 "PASS: the output has all 300 lines"
