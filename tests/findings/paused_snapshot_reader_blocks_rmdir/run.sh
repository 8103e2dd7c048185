#!/bin/bash
# A node is paused while it reads the job's output for a snapshot, and the job evicts it. The ranks then call rmdir() on
# a directory that is not empty. The control pauses the node after the snapshot.
source "$(dirname "$0")/../support/common.sh"
build_program "$source_directory/program.c"
health_deadline_seconds=60
start_job job.log --nodes 4 --workers 4 --snapshot-directory snapshots -- ./program
wait_until_healthy 4
take_snapshot >/dev/null 2>&1 &
snapshot_id=$!

reader_id=
for ((deadline = SECONDS + 20; SECONDS < deadline && ${#reader_id} == 0;)); do
  reader_id=$(find $(sed 's|.*|/proc/&/fd|' run/node-*.pid) -lname '*/results/field' 2>/dev/null | cut -d / -f 3 | head -1)
done
[[ -n $reader_id ]] || finish_test 2 "NOT REACHED: no node has read the output"
[[ $mode != control ]] || wait "$snapshot_id"
kill -STOP -- "-$reader_id"
[[ $mode == control ]] || ls -l "/proc/$reader_id/fd" | grep -q results/field ||
  finish_test 2 "NOT REACHED: the node has finished its read"
wait_until_healthy 3
touch stop
wait_until 12 grep -qx finished job.log
is_finished=$((!$?))
grep -- '-> FLOCK' /proc/locks
cut -c 1-250 job.log
((is_finished)) || finish_test 1 "BUG: the ranks of the healthy nodes wait in rmdir() for the evicted node"
finish_test 0 "PASS: the job has finished without the paused node"
