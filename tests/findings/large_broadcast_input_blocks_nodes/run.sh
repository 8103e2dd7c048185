#!/bin/bash
# The scenario of broadcast_input_blocks_nodes, with 100 MB of input.
NUMBER_FORMAT=%1000.0f exec "$(dirname "$0")/../broadcast_input_blocks_nodes/run.sh" "$@"
