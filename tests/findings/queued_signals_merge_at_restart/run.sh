#!/bin/bash
# Three real-time signals with values are pending at a rank's checkpoint. Its node is then killed.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/signal_scenarios.c" -o program -lrt

run_scenario 123 program queued
finish_scenarios "queued signals or their values were lost"
