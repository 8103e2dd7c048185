#!/bin/bash
# The file system of TMPDIR, which has the store of a job on one host, is frozen, and node 1 crashes.
# The control thaws it before the crash.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/frozen_tmpdir.sh"
start_job_and_freeze_tmpdir
wait_for_store_warning
[[ $mode == control ]] && fsfreeze --unfreeze disk
kill_node 1
check_recovery
