# Sourced after common.sh. For programs that print MISMATCH or "finished", which run_job.py runs under packet loss.
require_commands nft ss
finished_count=0

# Usage: check_job BUG_MESSAGE ARGUMENT_OF_RUN_JOB...
check_job() {
  run_python run_job.py "${@:2}" >output 2>&1
  cat output
  grep -q '^MISMATCH' output && finish_test 1 "BUG: $1"
  grep -q '^finished' output && grep -q '^exit status 0' output && finished_count=$((finished_count + 1))
}

finish_checked_jobs() {
  ((finished_count > 0)) || finish_test 2 "NOT REACHED: no job reached its check"
  finish_test 0 "PASS: every read was correct in $finished_count jobs"
}
