#!/bin/bash
# The scenario of slow_input_producer_loses_restartable_rank, with 120 MB before the pause, which no node can retain.
NUMBER_FORMAT=%2000.0f exec "$(dirname "$0")/../slow_input_producer_loses_restartable_rank/run.sh" "$@"
