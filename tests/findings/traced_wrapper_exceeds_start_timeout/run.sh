#!/bin/bash
# The wrapper of rank 0 converts a gauge table with a shell loop, which takes about 1 s without the tracer. Nothing fails.
# The timeout is a tenth of the default, like the table. In the control, all nodes have one address.
source "$(dirname "$0")/../support/common.sh"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
build_program "$source_directory/program.c"
seq -f '%g 12.5 30.25' 50000 >gauges
host_list=127.0.0.1,127.0.0.2,127.0.0.3
[[ $mode != control ]] || host_list=127.0.0.1,127.0.0.1,127.0.0.1
for index in 0 1 2; do
  timeout -k 10 100 tidemark node --hosts $host_list --node-index $index --run-directory run --start-timeout 6 -- bash -c \
    '((TIDEMARK_RANK != 0)) || cat gauges | while read -r name x y; do echo "$name,$y"; done >"$TMPDIR/gauges.csv"; exec ./program' \
    </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait_for_job
cut -c 1-250 job.log
((job_status == 0)) && finish_test 0 "PASS: the job has started"
grep -q 'start-timeout' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the tracer's delay has ended the job with $job_status"
