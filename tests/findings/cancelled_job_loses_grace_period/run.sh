#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd
build_program "$support_directory/restartable_steps.c"
run_case 90
