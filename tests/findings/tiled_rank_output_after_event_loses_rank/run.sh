#!/bin/bash
# The case of printed_thread_timer_loses_rank, with a tiled array.
source "$(dirname "$0")/../support/common.sh"
MAPS_TILED_ARRAY=1 exec "$source_directory/../printed_thread_timer_loses_rank/run.sh" "$mode"
