#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
unset HDF5_USE_FILE_LOCKING
packages='tidemark netcdf' build_program "$source_directory/program.c"
mkdir -m 700 membership
CONTINUE_PATH=$PWD/continue run_case 100
