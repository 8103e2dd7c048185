#!/bin/bash
# A script whose standard input is a file starts three `tidemark node` processes, which inherit it.
# No fault is injected. In the control each node opens the file itself.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
seq 100000 >numbers
exec <numbers
for node in 0 1 2; do
  [ "$mode" = trigger ] || exec <numbers
  timeout 60 tidemark node --hosts "$(seq -s, -f 127.0.0.1:%g 7000 7002)" --node-index $node -- ./program <&0 >>job.log 2>&1 &
  process_ids+=($!)
done
wait_for_job
wait
echo "expected: sum 5000050000; actual: $(tail -1 job.log), exit status $job_status"
[ "$job_status" = 0 ] && grep -qx 'sum 5000050000' job.log ||
  finish_test 1 "BUG: rank 0 read only a part of the input, with status 0"
finish_test 0 "PASS: the job did not succeed with a wrong sum"
