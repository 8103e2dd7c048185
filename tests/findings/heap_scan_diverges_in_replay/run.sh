#!/bin/bash
# Runs both variants of reuse_blocks.c, and kills the worker of rank 0 once in each. "control" keeps
# the kill, but delays the free of rank 1 until rank 0 can no longer see it in that interval.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O1 "$source_directory/reuse_blocks.c" -o "$work_directory/reuse_blocks"

wait_for_line() {
  until grep -q "$1" output; do
    ((SECONDS < 140)) && kill -0 $launcher_pid 2>/dev/null || { cat errors; finish_test 2 "NOT REACHED: no line \"$1\""; }
    sleep 0.1
  done
}
get_rank_0_field() {
  tidemark status --json --run-directory run 2>/dev/null | python3 -c "import json, sys; print(json.load(sys.stdin)['ranks'][0]['$1'])"
}

failed_variants=
for variant in print sweep; do
  mkdir "$work_directory/$variant" && cd "$work_directory/$variant" || exit 2
  [[ $variant == sweep ]] && options='--memory-limit 160M' || options=
  timeout 80 tidemark run --nodes 4 $options --run-directory run -- ../reuse_blocks $variant "$PWD" >output 2>errors </dev/null &
  launcher_pid=$!
  wait_for_line allocated
  if [[ $1 != control ]]; then
    touch free
    wait_for_line freed
  fi
  if [[ $variant == sweep ]]; then
    touch continue
    [[ $1 == control ]] && { until [[ $(get_rank_0_field activity) == *barrier* ]] || ((SECONDS > 140)); do sleep 0.2; done; touch free; }
    wait_for_line committed
  fi
  kill -KILL "$(get_rank_0_field process_id)" || exit 2
  [[ $1 == control ]] && sleep 5
  touch free continue finish
  wait $launcher_pid
  status=$?
  echo "--- $variant: exit status $status"
  cat errors output
  ((status == 0)) && grep -qx 'result 7' output || failed_variants+=" $variant"
done
[[ -z $failed_variants ]] && finish_test 0 "PASS: both jobs survived the kill"
finish_test 1 "BUG: one kill ended the job in these variants:$failed_variants"
