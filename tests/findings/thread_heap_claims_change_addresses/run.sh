#!/bin/bash
# The case of heap_claims_change_addresses_in_replay, with each allocation on a second thread.
source "$(dirname "$0")/../support/common.sh"
ALLOCATES_ON_THREAD=1 exec "$source_directory/../heap_claims_change_addresses_in_replay/run.sh" "$mode"
