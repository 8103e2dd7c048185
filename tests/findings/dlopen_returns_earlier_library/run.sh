#!/bin/bash
# A rank loads libraries before and after its node is killed. A later one has an earlier one's inode number.
# `run.sh control` kills no node.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python
install "$source_directory/program.py" kernels
# No other process takes the free inode numbers of this disk.
mount_freezable_disk 32M
data_root=$PWD/disk run_scenario '0 1 2 3 4 5 6 7' kernels removed

compile_program cc -O1 "$source_directory/aliases.c" -o aliases -ldl
for index in 0 1 2 3; do echo "int value = $index;" | cc -shared -xc - -o library-$index.so; done
LIBRARY_DIRECTORY=$PWD run_scenario 4 aliases aliases

compile_program cc -O1 "$source_directory/solver.c" -o solver -ldl
source "$support_directory/local_disks.sh"
for value in 1 2; do
  echo "int get_value(void) { return $value; }" | cc -shared -xc - -o plugin-$value.so
done
for node in 0 1 2; do cp plugin-?.so disk-$node; done

# The disks of real hosts have equal device numbers and independent inode numbers. These disks share a file system, so
# plugin 2 of the other hosts can get the number of host 1's plugin 1 only after that host has failed.
inject_fault() {
  kill -KILL -- "-$(cat "$1/run/node-1.pid")"
  sleep 0.5
  cat plugin-2.so >disk-1/plugin-1.so
  # Rank 1 continues on host 2, and would fail on host 0. A hard link would make its result unverified.
  mv disk-1/plugin-1.so disk-2/plugin-2.so
  rm disk-0/plugin-2.so
}
declare_equal_disks
run_scenario '1 2' program hosts

finish_scenarios "after a restart, dlopen of a new library has returned an earlier one"
