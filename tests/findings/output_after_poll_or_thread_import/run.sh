#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
select_python scipy
install "$source_directory/solver.py" program
PACKAGE_PATH=$package_path run_case 250
