#!/bin/bash
# The scenario of filter_with_variable_width_repeats_lines, with under 8 KiB of output, must not repeat lines with status 0.
ACCEPTS_ERROR=1 exec "$(dirname "$0")/../filter_with_variable_width_repeats_lines/run.sh" "$@"
