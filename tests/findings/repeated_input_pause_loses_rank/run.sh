#!/bin/bash
# The scenario of slow_input_producer_loses_restartable_rank, with a pause of 13 s after 150 MB, and the last one after 180 MB.
NUMBER_FORMAT=%3000.0f EARLIER_PAUSE_SECONDS=13 exec "$(dirname "$0")/../slow_input_producer_loses_restartable_rank/run.sh" "$@"
