#!/bin/bash
# The job of third_checkpoint_copy_unused, whose disk returns once the program has printed its last line.
WRAPPER= THAW_PATTERN='^DONE' exec bash "$(dirname "$0")/../third_checkpoint_copy_unused/run.sh" "$@"
