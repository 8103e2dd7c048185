#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
require_commands mkfs.btrfs
compile_program cc -O1 "$support_directory/counter_steps.c" -o program
mkdir disk && truncate -s 128M image && mkfs.btrfs -q image >/dev/null && mount -o loop image disk ||
  finish_test 2 "NOT REACHED: Btrfs cannot be mounted"
run_case 172
