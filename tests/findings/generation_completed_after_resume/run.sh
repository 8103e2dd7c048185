#!/bin/bash
# One part of the newest snapshot B is absent at --resume (a copy that has not finished), so the job
# resumes from A. The part then arrives. `run.sh control` leaves it absent.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/restartable_steps.c"
start_job first.log --nodes 3 --snapshot-directory snapshots -- ./program
wait_until 30 grep -q starting first.log
barrier_a=$(take_snapshot); barrier_b=$(take_snapshot)
stop_processes
[[ -n $barrier_a && -n $barrier_b ]] || finish_test 2 "NOT REACHED: no two snapshots"
part=$(find snapshots -name "barrier-$barrier_b-*.part" -size +0 | head -1)
mv "$part" late_part
start_job second.log --nodes 3 --snapshot-directory snapshots --resume snapshots -- ./program
wait_until 30 grep -q "starting at barrier $barrier_a\$" second.log || finish_test 2 "NOT REACHED: no fallback to A"
[[ $mode == control ]] || mv late_part "$part"
sleep 3
success_count=0
for attempt in 1 2 3; do [[ -z $(take_snapshot) ]] || success_count=$((success_count + 1)); done
cut -c 1-250 second.log
((success_count == 3)) && finish_test 0 "PASS: the resumed job writes snapshots"
finish_test 1 "BUG: $success_count of 3 snapshots succeeded, although no other job is running"
