#!/bin/bash
# The job of sparse_pages_exceed_memory_limit_by_page_tables, with a limit that is below its remaining 8 KiB per extent.
LIMIT_MEBIBYTES=80 exec bash "$(dirname "$0")/../sparse_pages_exceed_memory_limit_by_page_tables/run.sh" "$@"
