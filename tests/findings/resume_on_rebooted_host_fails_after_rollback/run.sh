#!/bin/bash
# Each rank has a log open on its host's own disk. All nodes are killed after a snapshot, and host 1 has another boot ID in
# the first resume. That one must change nothing, so that a second one succeeds. The control omits the first.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/open_local_logs.sh"
kill_job_after_snapshot ../local
if [[ $mode != control ]]; then
  cp server/restart restart.before
  mv boot-id-1 boot-id-1.before
  cat /proc/sys/kernel/random/uuid >boot-id-1
  resume_job rebooted
  ((job_status != 0)) && grep -q 'log.1 is on a local file system' job.log ||
    finish_test 2 "NOT REACHED: the resume has ended with $job_status"
  cmp server/restart restart.before || finish_test 1 "BUG: the failed resume has rolled the restart file back"
  mv boot-id-1.before boot-id-1
fi
resume_job second
((job_status == 0)) && have_all_ranks_finished || finish_test 1 "BUG: the resume on the same hosts has ended with $job_status"
finish_test 0 "PASS: the job has continued"
