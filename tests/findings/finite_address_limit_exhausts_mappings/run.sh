#!/bin/bash
# The case of sparse_heap_exhausts_mappings, under a `ulimit -v` of 64 TiB.
source "$(dirname "$0")/../support/common.sh"
ulimit -v $((64 << 30))
exec "$source_directory/../sparse_heap_exhausts_mappings/run.sh" "$mode"
