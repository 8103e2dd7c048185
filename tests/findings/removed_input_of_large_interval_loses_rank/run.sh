#!/bin/bash
# As removed_large_input_loses_rank, but the rank reads the file into a region.
METHODS=unlink DESTINATION=region exec "$(dirname "$0")/../removed_large_input_loses_rank/run.sh" "$@"
