#!/bin/bash
# Rank 1 has a file open, and rank 0 rotates it: a rename, and a new file at the same path. Then the
# node of rank 1 is killed. A FUSE mount (bindfs) stands for NFS or Lustre, since it is not among
# the host-local file system types. `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
require_commands bindfs

compile_program cc -w -O1 "$source_directory/program.c" -o program
mkdir backing shared
data_root=$work_directory/shared
bindfs backing shared || finish_test 2 "NOT REACHED: bindfs cannot mount"

accepts_lost_rank=yes

run_scenario AAAAAAAA program reader
run_scenario 'AAAAxxxx|BBBBBBBB' program writer

finish_scenarios "the restarted rank silently continued in the file that replaced its own"
