#!/bin/bash
# The scenario of k04_restart_without_markers, in which all three hosts lose their home directories.
ERASED_NODES="0 1 2" exec "$(dirname "$0")/../k04_restart_without_markers/run.sh" "$@"
