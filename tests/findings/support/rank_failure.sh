# Sourced after common.sh. Runs a job of three ranks whose program uses rank_failure.h and prints "RESULT ...".

# Usage: start_launcher TIMEOUT_SECONDS [OPTION...] -- PROGRAM...
start_launcher() {
  : >output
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

# Usage: check_survival EXPECTED_RESULT
check_survival() {
  [ "$job_status" = 0 ] && [ "$result" = "$1" ] && finish_test 0 "PASS: the job survived the failure"
  [ "$job_status" = 124 ] || [ "$job_status" = 137 ] && finish_test 1 "BUG: the job hung after one node's failure"
  finish_test 1 "BUG: after one node's failure, the job has status $job_status and the result '$result'; expected 0 and '$1'"
}
