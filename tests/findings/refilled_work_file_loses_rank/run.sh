#!/bin/bash
# In each step, rank 1 fills a local work file from its start and reads it back. Its node is killed between two steps.
# `run.sh control` omits the failure.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/scenarios.sh"
select_python numpy
install "$source_directory/solver.py" solver && cp "$support_directory/two_steps.py" .
source "$support_directory/local_disks.sh"

for scenario in mapping subprocess; do run_scenario 42 program $scenario; done

finish_scenarios "a rank was lost when it read bytes that it had written on its new host"
