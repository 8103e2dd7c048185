#!/bin/bash
# The scenario of one_host_cannot_send_large_packets, with two nodes on each host.
NODES_PER_HOST=2 WORKER_COUNT=12 exec "$(dirname "$0")/../one_host_cannot_send_large_packets/run.sh" "$@"
