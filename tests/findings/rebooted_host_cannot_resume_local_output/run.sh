#!/bin/bash
# Each rank has a log open on its host's own disk. All nodes are killed after a snapshot, and host 1 has another boot ID in
# the resume. In the control it keeps its boot ID.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/open_local_logs.sh"
kill_job_after_snapshot ../local
[[ $mode == control ]] || cat /proc/sys/kernel/random/uuid >boot-id-1
resume_job second
((job_status == 0)) && have_all_ranks_finished && finish_test 0 "PASS: the job has continued"
grep -q 'log.1 is on a local file system' job.log || finish_test 2 "NOT REACHED: the resume has ended with $job_status"
finish_test 1 "BUG: the resume is refused, although the disk is intact"
