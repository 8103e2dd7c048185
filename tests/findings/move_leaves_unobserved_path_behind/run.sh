#!/bin/bash
# Each node has its own boot ID and its own directory "local". Rank 1 creates a directory there before `import tidemark`.
# Node 1 then pauses for half of the time. No process is killed. `run.sh control` creates the directory after the import.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/setup.sh"

scenario=mkdir_before_import
[ "$mode" = control ] && scenario=mkdir
start_nodes $scenario
until grep -q 'stays out\|stays on' job.log; do
  ((SECONDS < 45)) || { cat job.log; finish_test 2 "NOT REACHED: node 1 did not try to withdraw"; }
  for signal_name in STOP CONT; do kill -$signal_name -- "-$(cat run/node-1.pid)" && sleep 0.3; done
done
touch stop
wait -n
job_status=$?
wait
cut -c 1-250 job.log
grep -q 'evicted node' job.log && finish_test 2 "NOT REACHED: a pause exceeded the failure timeout"
((job_status == 1)) && grep -q 'unverified.*local/scratch' job.log && finish_test 0 "PASS: the moved rank is unverified"
grep -q '^result: True' job.log || finish_test 1 "BUG: short pauses moved rank 1 away from its directory"
finish_test 0 "PASS: the pauses only stalled the job"
