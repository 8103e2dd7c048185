#!/bin/bash
# A case directory is tried with `tidemark run`, and then copied to the own disks of three hosts. There `tidemark node` runs
# with --no-output-copy, although the run directory is not shared. `run.sh control` copies it without the earlier trial.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
mkdir case
[ "$mode" = control ] || env -C case timeout 20 tidemark run --nodes 3 --run-directory run -- ../program >/dev/null ||
  finish_test 2 "NOT REACHED: the trial has failed"

for index in 0 1 2; do
  cp -r case disk-$index
  unshare --mount sh -c 'mount --bind "disk-$0" case && cd case && exec "$@"' $index timeout 30 tidemark node \
    --hosts 127.0.0.1,127.0.0.1,127.0.0.1 --node-index $index --run-directory run --no-output-copy -- ../program \
    </dev/null >>job.log 2>&1 &
  process_ids+=($!)
done
wait "${process_ids[0]}"
job_status=$?
wait
tidemark output --run-directory disk-0/run >output.log
output_status=$?
sort -u job.log output.log | cut -c 1-250
((job_status == 0 || job_status == 1)) || finish_test 2 "NOT REACHED: the job has ended with status $job_status"
((job_status == 0 && output_status == 0 && $(grep -c '^result' output.log) != 3)) &&
  finish_test 1 "BUG: the job and \`tidemark output\` exit with 0, but the output lacks ranks"
finish_test 0 "PASS: the job has status $job_status, and \`tidemark output\` has $output_status"
