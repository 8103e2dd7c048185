#!/bin/bash
# The file system of an open output of rank 1 fails and is mounted again. After a checkpoint, node 1 crashes.
# The control omits the crash.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"
source "$support_directory/faulty_disk.sh"
disk_process_id=$!

(
  wait_until 30 test -e opened || exit
  kill -KILL $disk_process_id
  umount --lazy disk
  source "$support_directory/faulty_disk.sh"
  touch remounted
) &
kills_unprotected_rank=yes run_scenario 0 program output
finish_scenarios "the file is reachable again, but one crash ended the job"
