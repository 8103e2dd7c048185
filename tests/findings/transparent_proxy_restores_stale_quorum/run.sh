#!/bin/bash
# The case of proxy_close_restores_stale_quorum, with a proxy that keeps each connection's source port.
source "$(dirname "$0")/../support/common.sh"
KEEPS_SOURCE_PORT=1 exec "$source_directory/../proxy_close_restores_stale_quorum/run.sh" "$mode"
