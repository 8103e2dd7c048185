#!/bin/bash
# A rank copies netCDF-4 files to $TMPDIR, opens and removes them, and its node is killed.
# The control has $TMPDIR on tmpfs, which reuses no inode number.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/rank_failure.sh"
require_commands ncgen mkfs.ext4
select_python_with_wheel netCDF4
for step in {0..7}; do
  echo "netcdf wind { dimensions: x = 1; variables: int speed(x); data: speed = $step; }" |
    ncgen -k nc4 -o "wind$step.nc" || exit 2
done
if [[ $mode == control ]]; then
  export TMPDIR=/dev/shm
else
  mount_freezable_disk 1G
  export TMPDIR=$PWD/disk
fi
start_launcher 60 -- "$python" "$source_directory/solver.py"
kill_node_at_failure_point
wait_for_launcher
check_survival "2 3 4 5 6 7"
