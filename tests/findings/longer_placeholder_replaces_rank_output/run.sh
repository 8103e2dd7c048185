#!/bin/bash
# The scenario of second_restart_replaces_rank_output, with a placeholder that is longer than the result.
PLACEHOLDER_FORMAT='run %d\nthe job has no result yet\n' exec "$(dirname "$0")/../second_restart_replaces_rank_output/run.sh" "$@"
