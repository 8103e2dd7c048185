# Sourced after common.sh. Compares a job of ./solver that loses node 1 with an undisturbed one.
has_trigger=1
[ "$mode" = control ] && has_trigger=0
command_prefix=()

# Runs the job in NAME/output. With a second argument of 1, kills node 1 in step kFailureStep.
run_job() {
  mkdir -p "$1/output" && cd "$1/output" || exit 2
  "${command_prefix[@]}" timeout -k 5 60 tidemark run --nodes 3 --workers 3 --run-directory ../run -- \
    "$work_directory/solver" "$has_trigger" >../stdout 2>../stderr </dev/null &
  job_id=$!
  while [ ! -e ../ready ] && kill -0 "$job_id" 2>/dev/null; do sleep 0.05; done
  [ -e ../ready ] || { cat ../stderr; finish_test 2 "NOT REACHED: the job did not reach the failure step"; }
  [ "$2" = 1 ] && kill -KILL -- -"$(cat ../run/node-1.pid)"
  touch ../continue
  wait "$job_id"
  exit_status=$?
  job_id=
  cd "$work_directory" || exit 2
}

run_both_jobs() {
  run_job reference 0
  [ "$exit_status" = 0 ] || { cat reference/stderr; finish_test 2 "NOT REACHED: the undisturbed job failed"; }
  run_job faulted 1
  cut -c1-300 faulted/stderr
  echo "undisturbed: $(cat reference/stdout)"
  echo "faulted:     $(cat faulted/stdout), exit status $exit_status"
  grep -q "node 1" faulted/stderr || finish_test 2 "NOT REACHED: node 1 did not fail"
}

compare_jobs() {
  if [ "$exit_status" != 0 ]; then
    finish_test 1 "BUG: one node failure ended the job with exit status $exit_status"
  fi
  if ! cmp -s reference/stdout faulted/stdout || ! diff -rq reference/output faulted/output; then
    finish_test 1 "BUG: the exit status is 0, but the results differ from those of the undisturbed job"
  fi
  finish_test 0 "PASS: the results equal those of the undisturbed job"
}
