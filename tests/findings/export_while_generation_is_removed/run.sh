#!/bin/bash
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 "$support_directory/grid_steps.c" -o steps
# The reader of an export, such as a compressor or ssh, is slow, and the job writes two more snapshots meanwhile. In the control it writes none.
tidemark run --nodes 2 --run-directory run --snapshot-directory snapshots -- ./steps 1000000 20000 4194304 </dev/null >output.log 2>job.log &
wait_until 21 eval "grep -q 'STEP 5' output.log" && tidemark snapshot --run-directory run || finish_test 2 "NOT REACHED: no snapshot"
tidemark export snapshots --region grid --output /dev/stdout | {
  head -c 4096
  [[ ${1:-} == control ]] || { for _ in 1 2; do tidemark snapshot --run-directory run >&2; done; sleep 1; }
  cat
} >grid.raw
((PIPESTATUS[0] == 0 && $(stat -c %s grid.raw) == 4194304)) && finish_test 0 "PASS: the export is complete"
finish_test 1 "BUG: the export of an intact snapshot failed"
