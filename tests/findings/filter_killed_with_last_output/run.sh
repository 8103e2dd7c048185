#!/bin/bash
# A wrapper adds a time to each line through a process substitution. No fault is injected. The
# control uses the same filter in a pipeline.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
filter='while read -r line; do echo "$(date +%T) $line"; done'
if [ "$mode" = control ]; then wrapper="./program | $filter"; else wrapper="exec > >($filter); ./program"; fi

echo "without a launcher: $(bash -c "$wrapper" | grep -c result) of 2000 lines"
echo 'lines=$(cat); sleep 3; echo "$lines"' >delay_output.sh
wrappers=("$wrapper")
[ "$mode" = control ] || wrappers+=('exec > >(timeout 100 sh delay_output.sh); ./program')
for wrapper in "${wrappers[@]}"; do
  start_job job.log --nodes 2 -- bash -c "$wrapper"
  wait_for_job
  grep -v result job.log
  line_count=$(grep -c result job.log)
  echo "with the launcher: $line_count of 2000 lines, exit status $job_status"
  [[ $line_count == 2000 && $job_status == 0 ]] || finish_test 1 "BUG: the last results are missing, with status 0"
done
finish_test 0 "PASS: the output is complete"
