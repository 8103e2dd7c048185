#!/bin/bash
# TMPDIR of a job on one host refuses MAP_SHARED, and is emptied. Node 1 then crashes.
# With `run.sh control`, the file system accepts MAP_SHARED.
source "$(dirname "$0")/../support/common.sh"
mkdir faults
[ "$mode" = control ] || touch faults/direct_io
source "$support_directory/faulty_disk.sh"
build_program "$support_directory/counter_steps.c"
health_deadline_seconds=40
TMPDIR=$PWD/disk start_job job.log --nodes 3 --checkpoint-directory . --unavailable-timeout 5 -- ./program
wait_until_healthy 3
rm -r backing/*
sleep 1.5 # The kernel caches the names of a FUSE file system for 1 s.
kill_node 1
source "$support_directory/frozen_tmpdir.sh"
check_recovery
