#!/bin/bash
# As tmpdir_without_hard_links, but the file system also refuses MAP_SHARED.
source "$(dirname "$0")/../support/common.sh"
mkdir faults && touch faults/direct_io
exec "$source_directory/../tmpdir_without_hard_links/run.sh" "$mode"
