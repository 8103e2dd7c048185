#!/bin/bash
# The scenario of wrapper_reads_stale_file must not end with stale contents and status 0.
ACCEPTS_ERROR=1 exec "$(dirname "$0")/../wrapper_reads_stale_file/run.sh" "$@"
