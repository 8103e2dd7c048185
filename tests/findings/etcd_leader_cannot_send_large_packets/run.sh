#!/bin/bash
# The scenario of one_host_cannot_send_large_packets, with a membership record of over 1,500 bytes. Host 0 normally has
# etcd's leader.
WORKER_COUNT=48 exec "$(dirname "$0")/../one_host_cannot_send_large_packets/run.sh" "$@"
