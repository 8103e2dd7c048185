#!/bin/bash
# Another program renames the working directory of rank 1, whose node is then killed. `run.sh control` does neither.
source "$(dirname "$0")/../support/common.sh"
source "$source_directory/../replaced_working_directory/setup.sh"

for scenario in before_init after_init; do run_scenario present program $scenario; done
finish_scenarios "the rank does not continue in its renamed working directory"
