#!/bin/bash
# The scenario of unguarded_wrapper_destroys_output, with the wrappers that remove the file or change its size.
OMITS_OVERWRITE=1 exec "$(dirname "$0")/../unguarded_wrapper_destroys_output/run.sh" "$@"
