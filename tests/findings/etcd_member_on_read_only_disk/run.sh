#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd fsfreeze mkfs.ext4
compile_program cc -O2 "$support_directory/grid_steps.c" -o worker
mount_freezable_disk 600M
run_case 170
