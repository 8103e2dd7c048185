#!/bin/bash
# Each rank has a log open on its host's own disk. All nodes are killed after a snapshot, and the job resumes on the same
# hosts. In the control, the logs are on the shared file system.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/open_local_logs.sh"
kill_job_after_snapshot "$([[ $mode == control ]] && echo . || echo ../local)"
resume_job second
((job_status == 0)) && have_all_ranks_finished && finish_test 0 "PASS: the job has continued"
grep -q 'local file system of the failed host' job.log || finish_test 2 "NOT REACHED: the job has ended with $job_status"
finish_test 1 "BUG: the resume is refused, although each rank returns to the host that has its file"
