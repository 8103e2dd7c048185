#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands etcd fsfreeze mkfs.ext4
compile_program cc -O1 "$support_directory/counter_steps.c" -o program
mount_freezable_disk 16M
run_case 172
