#!/bin/bash
# The scenario of slow_producer_of_large_input, in which rank 0 waits for 14 s before the kill.
KILL_DELAY_SECONDS=14 exec "$(dirname "$0")/../slow_producer_of_large_input/run.sh" "$@"
