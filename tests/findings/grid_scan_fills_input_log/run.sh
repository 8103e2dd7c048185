#!/bin/bash
# Rank 0 reads a grid of 640 MiB between two barriers, and again after tdm_finalize_worker. Its worker is killed after
# each of those scans. No file of the checkpoint directory may have much more than the 256 MiB that a scan logs.
source "$(dirname "$0")/../support/common.sh"
build_program "$support_directory/grid_scans.c"
mkdir checkpoints
touch pause.2 pause.4
job_timeout_seconds=170
start_job job.log --nodes 2 --workers 16 --replicas 1 --checkpoint-directory checkpoints -- ./program 640 3 2 "${LAYOUT:-plain}"

# Usage: kill_after_scan STEP
kill_after_scan() {
  wait_until 80 grep -q "SCAN $1 is exact" job.log || { cat job.log; finish_test 1 "BUG: scan $1 has not finished"; }
  local size_bytes
  size_bytes=$(find /proc/[0-9]*/fd -lname "$PWD/checkpoints/*" 2>/dev/null | xargs stat -L -c %s 2>/dev/null | sort -n | tail -1)
  echo "The largest file has $((size_bytes >> 20)) MiB after scan $1"
  ((size_bytes > 0)) || finish_test 2 "NOT REACHED: the nodes have no checkpoint files"
  ((size_bytes < 400 << 20)) || finish_test 1 "BUG: the input log has the whole grid"
  kill -KILL "$(grep -lsxz TIDEMARK_RANK=0 /proc/[0-9]*/environ | cut -d / -f 3)" ||
    finish_test 2 "NOT REACHED: rank 0 has no worker"
  rm "pause.$1"
}

kill_after_scan 2
kill_after_scan 4
wait_for_job
cat job.log
! grep -q 'is not protected' job.log || finish_test 1 "BUG: a rank was unprotected"
((job_status == 0)) && grep -q 'RESULT exact' job.log || finish_test 1 "BUG: the job ended with status $job_status"
[[ -z $(grep ^SCAN job.log | sort | uniq -d) ]] || finish_test 1 "BUG: a line was repeated"
finish_test 0 "PASS: the rank has continued twice, with a bounded input log"
