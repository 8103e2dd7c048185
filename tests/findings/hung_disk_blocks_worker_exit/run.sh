#!/bin/bash
# The job of third_checkpoint_copy_unused, without a wrapper.
WRAPPER= exec bash "$(dirname "$0")/../third_checkpoint_copy_unused/run.sh" "$@"
