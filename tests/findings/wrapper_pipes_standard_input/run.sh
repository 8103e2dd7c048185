#!/bin/bash
# A wrapper feeds rank 0's standard input through a pipe, or reads its first line. Rank 0's node is
# killed halfway. The control omits the kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
seq 100000 >numbers
gzip -k numbers
{ echo title; cat numbers; } >titled_numbers
wrong_count=0

# Usage: run_wrapper INPUT_PATH SHELL_COMMAND
run_wrapper() {
  rm -rf run job.log
  timeout -k 10 50 tidemark run --nodes 3 --max-replay-time 0.3 --run-directory run -- sh -c "$2" <"$1" >job.log 2>&1 &
  process_ids+=($!)
  wait_until 30 grep -q '^step 50' job.log || finish_test 2 "NOT REACHED: the job did not start"
  [ "$mode" = control ] || kill_node 0
  wait_for_job
  echo "$2: exit status $job_status, $(grep '^count' job.log)"
  [ "$job_status" != 0 ] || grep -qx 'count 100000 sum 5000050000' job.log || ((++wrong_count))
}
echo "expected: count 100000 sum 5000050000"
run_wrapper /dev/null 'zcat numbers.gz | ./program'
run_wrapper numbers 'grep -v "^#" | ./program'
[ "$job_status" = 0 ] || finish_test 1 "BUG: the rank whose wrapper filters the node's input was lost"
run_wrapper /dev/null 'shuf numbers | ./program'
run_wrapper titled_numbers 'read title; exec ./program'
((wrong_count == 0)) || finish_test 1 "BUG: $wrong_count of 4 jobs read other input, and exited with 0"
[ "$job_status" = 0 ] || finish_test 1 "BUG: the rank whose wrapper reads a title was lost"
finish_test 0 "PASS: no job succeeded with a wrong sum"
