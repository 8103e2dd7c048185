#!/bin/bash
# The scenario of large_broadcast_input_blocks_nodes, under `--restart phases`.
NODE_OPTIONS='--restart phases' exec "$(dirname "$0")/../large_broadcast_input_blocks_nodes/run.sh" "$@"
