#!/bin/bash
# Rank 1 opens an output in a file system that was mounted after its first checkpoint. That is detached and mounted again, and after
# a checkpoint node 1 crashes. In the control, it was mounted before the job.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/program.c"
mkdir backing disk
mount_disk() { mount --bind backing disk; }
[ "$mode" != control ] || mount_disk || finish_test 2 "NOT REACHED: no mount"
(wait_until 30 test -e started && { [ "$mode" = control ] || mount_disk; } && touch mounted &&
  wait_until 30 test -e opened && umount --lazy disk && mount_disk && touch remounted) &
mode=trigger run_scenario written program output
finish_scenarios "the file is reachable again, but one crash has ended the job"
