#!/bin/bash
# Rank 1 loads an installed library of 20 MiB after its last commit. Another program removes the file, and the node of
# rank 1 is killed. With `run.sh control`, the library has 1 MiB.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$source_directory/program.c" -o program -ldl
size_mebibytes=20
[ "$mode" = control ] && size_mebibytes=1
echo "const char table[$size_mebibytes << 20] = {42};" | cc -shared -fPIC -x c - -o table.so || exit 2
sleep 1 # The library must be older than the program's start.

inject_fault() {
  rm table.so
  (cd "$1" && kill_node 1)
}
mode=trigger run_scenario 42 program library
finish_scenarios "a rank is lost, because a library that it had loaded was removed"
