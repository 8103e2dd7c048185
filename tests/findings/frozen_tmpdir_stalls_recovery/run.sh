#!/bin/bash
# The file system of TMPDIR, which has the store of a job on one host, is frozen. The job must warn, and must survive a
# crash after the thaw. The control thaws it at once.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/frozen_tmpdir.sh"
start_job_and_freeze_tmpdir
[[ $mode == control ]] || wait_for_store_warning || finish_test 1 "BUG: the job did not warn within 30 s"
fsfreeze --unfreeze disk
kill_node 1
check_recovery
