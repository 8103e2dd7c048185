#!/bin/bash
# It needs Linux 6.12 in GUEST_PACKAGE_DIRECTORY, as from the suite bookworm-security.
# guest.sh describes the scenario.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/nfs_guest.sh"
build_program "$source_directory/open_output.c"
run_guest 175
