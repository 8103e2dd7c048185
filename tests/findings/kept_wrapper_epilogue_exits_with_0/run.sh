#!/bin/bash
# The scenario of truncation_keeps_wrapper_epilogue must not end with stale contents and status 0.
ACCEPTS_ERROR=1 exec "$(dirname "$0")/../truncation_keeps_wrapper_epilogue/run.sh" "$@"
