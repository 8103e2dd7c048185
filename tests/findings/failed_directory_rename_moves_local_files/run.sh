#!/bin/bash
# Rank 1 tries to rename a directory from its local disk to a shared file system (bindfs), and its node is killed.
# `run.sh control` kills it too, but the rank does not call rename().
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python numpy
install "$source_directory/solver.py" solver && cp "$support_directory/two_steps.py" .
source "$support_directory/local_disks.sh"

mkdir backing shared && bindfs backing shared || finish_test 2 "NOT REACHED: bindfs cannot mount"
suffix=_after_rename
[ "$mode" = control ] && suffix=
mode=trigger run_scenario 42 program read_target$suffix
accepts_lost_rank=yes
mkdir -p disk-{0,1,2}/output
mode=trigger run_scenario 42 program read_source$suffix

finish_scenarios "a failed rename of a directory counts as executed"
