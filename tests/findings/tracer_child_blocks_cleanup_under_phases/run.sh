#!/bin/bash
# As tracer_child_blocks_cleanup, but no call filter sees the program's wait.
RESTART_MODE=phases exec "$(dirname "$0")/../tracer_child_blocks_cleanup/run.sh" "$@"
