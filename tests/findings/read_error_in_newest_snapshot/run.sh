#!/bin/bash
# A job writes two snapshots. Reads of the newest manifest, then of one of its parts, and then of
# the older manifest fail with EIO (FUSE). `run.sh control` overwrites the same files with zeros
# instead.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/faulty_disk.sh"
build_program "$support_directory/restartable_steps.c"
start_job first.log --nodes 3 --snapshot-directory disk/snapshots -- ./program
wait_until 30 grep -q starting first.log
older_barrier=$(take_snapshot); newest_barrier=$(take_snapshot)
stop_processes
[[ -n $older_barrier && -n $newest_barrier ]] || { cat first.log; finish_test 2 "NOT REACHED: no two snapshots"; }
echo "snapshots: barriers $older_barrier and $newest_barrier"
touch stop
failure_count=0
for damage in "manifest $newest_barrier $older_barrier" "part $newest_barrier $older_barrier" "manifest $older_barrier $newest_barrier"; do
  read -r extension damaged_barrier intact_barrier <<<"$damage"
  path=$(find backing/snapshots -name "barrier-$damaged_barrier-*.$extension" -size +0 | head -1)
  cp "$path" intact_copy
  if [[ $mode == control ]]; then head -c "$(stat -c %s intact_copy)" /dev/zero >"$path"; else basename "$path" >faults/unreadable; fi
  start_job resume.log --nodes 3 --resume disk/snapshots -- ./program
  wait_for_job
  echo "== damaged $extension of barrier $damaged_barrier: --resume exits with $job_status"; sort -u resume.log | cut -c 1-230 | head -4
  grep -q "starting at barrier $intact_barrier\$" resume.log || failure_count=$((failure_count + 1))
  tidemark export disk/snapshots --region values --output values.raw || failure_count=$((failure_count + 1))
  cat intact_copy >"$path"; rm -f faults/unreadable
done
((failure_count == 0)) && finish_test 0 "PASS: --resume and export used the intact generation"
finish_test 1 "BUG: $failure_count of 6 commands did not use the intact generation"
