# Usage: run_scenario WRAPPER [MAX_REPLAY_SECONDS]. Rank 1's node is killed in step 200 of 300, by default
# after a second checkpoint. The control omits the kill. Writes the files "expected" and "actual".
run_scenario() {
  build_program "$source_directory/../wrapper_with_buffered_filter/lines.c"
  start_job job.log --nodes 3 --max-replay-time "${2:-1}" -- sh -c "$1; true"
  wait_until 30 test -e ready || { cat job.log; finish_test 2 "NOT REACHED: no step 200"; }
  sleep 1
  echo "lines before the kill: $(grep -c '^line' job.log)"
  [[ $mode == control ]] || kill_node 1
  touch continue
  wait_for_job
  awk 'BEGIN { for (step = 0; step < 300; ++step) printf "line %d of the solver'\''s output, with a residual of %.12f\n", step, 1 / (step + 1) }' >expected
  grep '^tidemark' job.log | cut -c 1-200
  grep -v '^tidemark' job.log >actual
}

# Usage: check_lines FILE... Ends the test.
check_lines() {
  local name
  for name in "$@"; do
    cmp expected "$name" ||
      finish_test 1 "BUG: $name has $(wc -l <"$name") lines, which are not the expected 300, with status $job_status"
  done
  ((job_status == 0)) || finish_test 1 "BUG: the job ended with status $job_status"
  finish_test 0 "PASS: each line appeared once"
}
