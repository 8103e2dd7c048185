#!/bin/bash
# The file system of an open output of rank 1 is detached and mounted again, and keeps working. After a checkpoint, node 1 crashes.
# The control omits the crash.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
build_program "$source_directory/../remounted_output_loses_rank/program.c"
mkdir backing disk
mount --bind backing disk || finish_test 2 "NOT REACHED: no mount"
(wait_until 30 test -e opened && umount --lazy disk && mount --bind backing disk && touch remounted) &
run_scenario 2 program output
[[ $(<backing/errors.log) == "first second third" ]] || finish_test 1 "BUG: the output has '$(<backing/errors.log)'"
finish_scenarios "the file is reachable again, but one crash ended the job"
