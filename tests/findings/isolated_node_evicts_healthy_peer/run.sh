#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
compile_program g++ -std=c++20 -O2 -pthread "$source_directory/bulk_ledger.cpp" -o bulk_ledger
run_case 280
