# Sourced after common.sh. Runs a job of three ranks whose program uses rank_failure.h and prints "RESULT ...".

# Usage: start_launcher TIMEOUT_SECONDS [OPTION...] -- PROGRAM...
start_launcher() {
  timeout -k 15 "$1" tidemark run --nodes 3 --workers 3 --run-directory run "${@:2}" >output 2>&1 </dev/null &
  launcher_pid=$!
}

wait_for_failure_point() {
  for _ in $(seq 600); do
    grep -qs '^READY' output && break
    kill -0 "$launcher_pid" 2>/dev/null || break
    sleep 0.05
  done
  grep -qs '^READY' output || { cat output; finish_test 2 "NOT REACHED: the job did not reach the failure point"; }
  sleep 0.5
  cp output output_before_failure
}

kill_node_at_failure_point() {
  wait_for_failure_point
  kill_node 1 || finish_test 2 "NOT REACHED: node 1 is not running"
  touch killed
}

# Sets job_status and result.
wait_for_launcher() {
  wait "$launcher_pid"
  job_status=$?
  cut -c 1-250 output
  echo "job status: $job_status"
  result=$(sed -n 's/^RESULT //p' output)
}

accept_unprotected_rank() {
  grep -q 'rank 1 is not protected' output_before_failure &&
    finish_test 0 "PASS: rank 1 was reported as unprotected before the failure"
}

# Usage: check_survival EXPECTED_RESULT. A protected rank must survive.
check_survival() {
  [ "$job_status" = 0 ] && [ "$result" = "$1" ] && finish_test 0 "PASS: the job survived the failure"
  accept_unprotected_rank
  [ "$job_status" = 124 ] || [ "$job_status" = 137 ] && finish_test 1 "BUG: the job hung after one node's failure"
  finish_test 1 "BUG: one node's failure ended the job with status $job_status and result '$result', although rank 1 counted as protected"
}

# Usage: check_result EXPECTED_RESULT. The job may lose the rank, but must not print another result.
check_result() {
  [ "$job_status" = 0 ] && [ "$result" = "$1" ] && finish_test 0 "PASS: the result is correct"
  [ -n "$result" ] && [ "$result" != "$1" ] &&
    finish_test 1 "BUG: the result is '$result' instead of '$1', and the job status is $job_status"
  accept_unprotected_rank
  grep -q 'rank 1 is lost' output && finish_test 0 "PASS: rank 1 was reported as lost, and gave no wrong result"
  finish_test 1 "BUG: the job gave no result, and its status is $job_status"
}
