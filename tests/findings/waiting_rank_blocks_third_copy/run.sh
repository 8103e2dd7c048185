#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd nft
compile_program cc -O2 "$source_directory/serial_phase.c" -o worker
run_case 170
