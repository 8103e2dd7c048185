#!/bin/bash
# Each host has its own disk at `local`, where its rank creates a NetCDF-4 file twice. The node of rank 1 is killed in between.
# `run.sh control` kills it too, but the files have the classic format.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
packages="tidemark netcdf" compile_program cc -w -O1 "$source_directory/program.c" -o solver
source "$support_directory/local_disks.sh"

scenario=hdf5
[ "$mode" = control ] && scenario=classic
mode=trigger run_scenario '0|0|0' program $scenario

finish_scenarios "a rank was lost when it replaced a file that it does not need"
