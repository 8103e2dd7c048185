#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd
build_program "$source_directory/slow_steps.c"
run_case 170
