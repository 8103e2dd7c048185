#!/bin/bash
# guest.sh describes the scenario.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/nfs_guest.sh"
build_program "$source_directory/program.c"
run_guest 175
