#!/bin/bash
# A wrapper prints through a filter in a process substitution. A background command keeps the filter's pipe open, or the
# filter runs under `timeout`, in another process group. Nothing fails. `run.sh control` has neither.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../filter_killed_with_last_output/program.c"
echo 'while read -r line; do echo "$(date +%T) $line"; done' >add_times.sh
wrappers=('exec > >(sh add_times.sh); sleep 60 & ./program; exit' 'exec > >(timeout 60 sh add_times.sh); ./program')
[ "$mode" = control ] && wrappers=('exec > >(sh add_times.sh); ./program')

failure_count=0
for wrapper in "${wrappers[@]}"; do
  start_job job.log --nodes 2 -- bash -c "$wrapper"
  wait_for_job
  grep -v result job.log
  line_count=$(grep -c result job.log)
  echo "$wrapper: $line_count of 2000 lines, exit status $job_status"
  [[ $line_count == 2000 && $job_status == 0 ]] || failure_count=$((failure_count + 1))
done
((failure_count == 0)) || finish_test 1 "BUG: $failure_count jobs lack their last lines, or have failed"
finish_test 0 "PASS: the output is complete"
