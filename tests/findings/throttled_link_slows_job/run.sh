#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands tc
build_program "$support_directory/rewrite.c"
run_case 250
