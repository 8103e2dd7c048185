#!/bin/bash
# Workers run as `./program | grep -v debug`, which buffers 4 KiB.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/scenario.sh"
run_scenario './program | grep -v debug'
check_lines actual
