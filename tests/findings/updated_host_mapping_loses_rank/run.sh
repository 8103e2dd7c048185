#!/bin/bash
# As updated_host_mapping_is_stale, but the rank must continue.
source "$(dirname "$0")/../support/common.sh"
ACCEPTS_LOST_RANK=no exec "$source_directory/../updated_host_mapping_is_stale/run.sh" "$mode"
