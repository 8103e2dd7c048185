#!/bin/bash
# The wrapper of rank 1 writes a placeholder or a header with the number of its run, and its node is killed twice. Rank 0 rewrites
# that file during the wrapper's second run, or has it open during the third. The control omits the second kill.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/../second_restart_replaces_rank_output/program.c"
is_rank_protected() {
  tidemark status --run-directory run --json | python3 -c 'import json, sys; assert json.load(sys.stdin)["ranks"][1]["is_protected"]'
}
cat >wrapper <<'END'
if [ $TIDEMARK_RANK = 1 ]; then
  echo $$ >>wrapper_ids
  run=$(wc -l <wrapper_ids)
  printf "$2" $run >result
  [ $run != 2 ] || touch request.1
  while [ $1$run = rewrite2 ] && ! grep -q steps=100 result; do sleep 0.02; done
fi
exec ../program $1
END

# Usage: check_result rewrite|append FORMAT_OF_THE_WRAPPER
check_result() {
  cd "$(mktemp -d -p "$work_directory")"
  start_job job.log --nodes 4 -- sh ../wrapper "$@"
  health_deadline_seconds=$((SECONDS + 50))
  for index in 0 1; do
    touch request.0
    wait_until 30 grep -qx "request $index" job.log || finish_test 2 "NOT REACHED: request $index"
    wait_until_healthy $((4 - index))
    wait_until 30 is_rank_protected || finish_test 2 "NOT REACHED: rank 1 is not protected"
    [[ $mode$index == control1 ]] || kill -KILL -- "-$(($(ps -o pgid= -p "$(tail -1 wrapper_ids)")))"
  done
  touch request.2
  wait_for_job
  cat job.log
  grep -qx energy=42 result && ((job_status == 0)) ||
    finish_test 1 "BUG: $1: the result is $(xargs <result), with status $job_status"
}
check_result rewrite "${PLACEHOLDER_FORMAT:-run %d\nno result\n}"
check_result append 'run %d\n'
finish_test 0 "PASS: the result was kept"
