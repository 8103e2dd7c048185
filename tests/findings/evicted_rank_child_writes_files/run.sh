#!/bin/bash
# The case of k07_evicted_rank_writes_files, with writers that the lease's signal does not reach.
source "$(dirname "$0")/../support/common.sh"
source_directory=$source_directory/../k07_evicted_rank_writes_files
compile_program cc -O1 -D_GNU_SOURCE -pthread "$source_directory/program.c" -o program -lm
SCENARIOS='blocked_thread/partition child/partition' run_case 172
