#!/bin/bash
# The scenario of wrapper_reads_stale_file, with a file of two lines.
HAS_FIXED_LINE_COUNT=1 exec "$(dirname "$0")/../wrapper_reads_stale_file/run.sh" "$@"
