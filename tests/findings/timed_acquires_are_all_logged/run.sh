#!/bin/bash
# The scenario of timed_acquires_exceed_call_log, without its clock readings.
source "$(dirname "$0")/../support/common.sh"
source_directory=$source_directory/../timed_acquires_exceed_call_log
build_program "$source_directory/program.c"
CLOCK_READING_COUNT=0 run_case 300
