#!/bin/bash
# The scenario of kill_during_setup_before_init, which here examines only the standard output.
CHECKED_FILES=output exec "$(dirname "$0")/../kill_during_setup_before_init/run.sh" "$@"
