#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd
build_program "$support_directory/rewrite.c"
compile_program cc -O2 "$source_directory/delay_switch.c" -o delay_switch
run_case 170
