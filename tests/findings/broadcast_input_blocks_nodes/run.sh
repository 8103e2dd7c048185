#!/bin/bash
# One producer gives three `tidemark node` processes the same 575 KiB through tee. No fault is
# injected. In the control each node has its own producer.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
mkfifo input.0 input.1 input.2
for node in 0 1 2; do
  tidemark node --hosts "$(seq -s, -f 127.0.0.1:%g 7000 7002)" --node-index $node ${NODE_OPTIONS:-} -- ./program <input.$node >>job.log 2>&1 &
  process_ids+=($!)
  [ "$mode" = trigger ] || seq -f "${NUMBER_FORMAT:-%.0f}" 100000 >input.$node &
done
[ "$mode" = control ] || seq -f "${NUMBER_FORMAT:-%.0f}" 100000 | tee input.1 input.2 >input.0 &
wait_until 30 grep '^step 10' job.log || finish_test 2 "NOT REACHED: the job did not start"
wait_until 20 grep '^sum 5000050000' job.log
has_result=$((!$?))
tail -1 job.log
((has_result)) || finish_test 1 "BUG: the job hangs, because only rank 0's node reads its input"
finish_test 0 "PASS: rank 0 read all input"
