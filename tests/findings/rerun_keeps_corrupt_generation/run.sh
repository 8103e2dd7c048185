#!/bin/bash
# One `tidemark node --resume` line runs twice. A page of the first run's newest snapshot is corrupt, so the second run
# uses the previous one, and then takes a snapshot. The control gives each run its own --job-id.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
export TIDEMARK_SECRET=0123456789abcdef0123456789abcdef
health_deadline_seconds=60

start_nodes() {
  local options=("$@") index
  [[ $mode != control ]] || options+=(--job-id "run-$((++run_count))")
  rm -f stop
  for index in 0 1; do
    tidemark node --hosts 127.0.0.1,127.0.0.1 --node-index $index --run-directory run --snapshot-directory snapshots \
      "${options[@]}" -- ./program >>job.log 2>&1 </dev/null &
  done
  wait_until_healthy 2
}
finish_job() { touch stop; wait; }
has_passed_barrier() { (($(tidemark status --run-directory run | sed -n 's/^progress: \([0-9]*\).*/\1/p') > $1)); }

run_count=0
start_nodes; take_snapshot; finish_job
start_nodes --resume snapshots
intact_barrier=$(take_snapshot); corrupt_barrier=$(take_snapshot)
finish_job
[[ -n $intact_barrier && -n $corrupt_barrier ]] || finish_test 2 "NOT REACHED: no two snapshots"
printf '\xa5' | dd of="$(ls -S snapshots/barrier-"$corrupt_barrier"-*.part | head -1)" conv=notrunc status=none
start_nodes --resume snapshots
wait_until 20 has_passed_barrier "$corrupt_barrier" && [[ -n $(take_snapshot) ]] || finish_test 2 "NOT REACHED: no new snapshot"
finish_job
cut -c 1-200 job.log; ls snapshots/*.manifest
grep -q "previous generation, of barrier $intact_barrier" job.log || finish_test 2 "NOT REACHED: the resume skipped nothing"
ls snapshots/barrier-"$intact_barrier"-*.manifest ||
  finish_test 1 "BUG: the intact generation $intact_barrier was removed in favour of the corrupt $corrupt_barrier"
finish_test 0 "PASS: the intact generation remains"
