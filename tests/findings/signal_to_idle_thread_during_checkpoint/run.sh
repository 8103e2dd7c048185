#!/bin/bash
# Under --replication replay, rank 1 receives SIGUSR2 while it writes a checkpoint, and its idle
# thread runs the handler. Node 1 is killed after the barrier that commits the signal's effect. The
# control sends the signal between two checkpoints. Only the committed data is checked: a replay
# cannot repeat a signal, so rank 1 itself may be lost. REPLICATION=diffs runs the same jobs with
# the default replication.
source "$(dirname "$0")/../support/common.sh"
compile_program cc -O2 -pthread "$source_directory/program.c" -o program

moment=during
[ "$1" = control ] && moment=between
finished_count=0
while [ "$SECONDS" -lt 100 ] && [ "$finished_count" -lt 6 ]; do
  run_python run_job.py "$moment" "${REPLICATION:-replay}" >output 2>&1
  grep -q '^killing node' output || { cat output; finish_test 2 "NOT REACHED: the job did not reach the kill"; }
  if ! grep -q '^0 wrong words' output; then
    cat output
    finish_test 1 "BUG: after $finished_count good jobs, one crash lost a write that a barrier had acknowledged"
  fi
  finished_count=$((finished_count + 1))
done
finish_test 0 "PASS: $finished_count jobs kept every committed word after the crash"
