#!/bin/bash
# case.py describes the scenario.
source "$(dirname "$0")/../support/common.sh"
run_case 172
