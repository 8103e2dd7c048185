#!/bin/bash
# A rank waits for another process's signal, and prints. Its node is killed before the next commit.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
compile_program cc -O1 "$support_directory/signal_scenarios.c" -o program -lrt

for function_name in pause sigsuspend sigwaitinfo; do run_scenario 1 program wait_$function_name; done
finish_scenarios "a replay has not received the signal exactly once"
