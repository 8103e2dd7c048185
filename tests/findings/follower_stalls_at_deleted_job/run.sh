#!/bin/bash
# `tidemark output --follow` prints a job whose ranks end without a newline. The user deletes that job's stored output, and runs
# another job. In `run.sh control`, the ranks end with a newline.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
ending=
[ "$mode" != control ] || ending=$'\n'
mkdir run
wait_until 50 test -e finish | tidemark output --follow --run-directory run >output.log 2>error.log &
follower_id=$!

# Usage: run_job JOB_NAME
run_job() {
  local index
  for index in 0 1; do
    timeout 20 tidemark node --hosts 127.0.0.1,127.0.0.1 --node-index $index --run-directory run --no-output-copy \
      -- ./program "$1" "$ending" </dev/null &
    process_ids[index]=$!
  done
  wait "${process_ids[0]}" && wait "${process_ids[1]}" || finish_test 2 "NOT REACHED: the $1 job has failed"
}
has_printed_both_ranks() { (($(grep -c "^$1 job" output.log) == 2)); }
has_recorded_both_ranks() { (($(grep -c '^rank-.\.out [1-9]' run/tidemark-output/printed) == 2)); }

run_job first
wait_until 10 has_printed_both_ranks first && wait_until 10 has_recorded_both_ranks ||
  finish_test 2 "NOT REACHED: the first job is not printed"
rm -r run/tidemark-output-*
run_job second
touch finish
wait $follower_id
follower_status=$?
cat output.log error.log
has_printed_both_ranks second || finish_test 1 "BUG: the second job is not printed, and the status is $follower_status"
finish_test 0 "PASS: both jobs are printed"
