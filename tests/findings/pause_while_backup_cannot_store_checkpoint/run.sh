#!/bin/bash
# Node 2 holds the backup of rank 0 and has no checkpoint directory, so rank 0 is never protected.
# After 45 s, the node of rank 0 pauses for 6 s. In the control, the directory is missing on the
# node of rank 0 instead.
source "$(dirname "$0")/../support/common.sh"
node_ids=()
list_process_tree() {
  echo "$1"
  for child_id in $(cat /proc/"$1"/task/*/children 2>/dev/null); do list_process_tree "$child_id"; done
}
mkdir -m 700 membership checkpoints-{0,1,2} || exit 2
compile_program cc -O2 "$source_directory/steps.c" -o steps
if [ "$mode" = control ]; then rmdir checkpoints-0; else rmdir checkpoints-2; fi

export TIDEMARK_SECRET=$(od -An -N32 -tx1 /dev/urandom | tr -d ' \n')
port=$((20000 + RANDOM % 10000))
for index in 0 1 2; do
  tidemark node --hosts "127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))" --node-index "$index" \
    --workers 2 --membership-directory "$work_directory/membership" --run-directory "$work_directory/run" --verbose \
    --checkpoint-directory "$work_directory/checkpoints-$index" \
    -- ./steps "$work_directory/stop" >"node-$index.log" 2>&1 </dev/null &
  node_ids+=($!)
done

sleep 45
kill -0 "${node_ids[@]}" && grep -q 'rank 0 is not protected' node-0.log ||
  { cat node-*.log; finish_test 2 "NOT REACHED: rank 0 is not running without protection"; }
paused_ids=$(list_process_tree "${node_ids[0]}")
kill -STOP $paused_ids
sleep 6
kill -CONT $paused_ids
sleep 3
touch stop
for _ in $(seq 300); do kill -0 "${node_ids[1]}" 2>/dev/null || break; sleep 0.2; done
kill -0 "${node_ids[1]}" 2>/dev/null && { cat node-*.log; finish_test 1 "BUG: the job hangs after the pause"; }
wait "${node_ids[1]}"
exit_status=$?
sleep 1
cat node-*.log
if [ "$exit_status" = 0 ] && grep -q '^finished' node-*.log; then
  finish_test 0 "PASS: the job survived a pause of 6 s"
fi
finish_test 1 "BUG: a pause of 6 s ended the job with status $exit_status, 45 s after rank 0 was reported as not protected"
