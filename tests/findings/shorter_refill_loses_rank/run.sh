#!/bin/bash
# After a restart on another host, rank 1 removes its local work file with a subprocess, writes a shorter one and reads it.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/local_file_scenarios.sh"

run_scenario 7 program shorter_refill

finish_scenarios "a rank was lost when it read bytes that it had written on its new host"
