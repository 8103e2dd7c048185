#!/bin/bash
# tidemark-flood reads an XYZ file of depths, whose comment names the columns "x y depth (m)".
# The control's file has elevations, and the comment "x y elevation (m)".
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood

# Arguments: path, the name of the third column, and its values per metre of elevation.
write_table() {
  echo "/ x y $2 (m)" >"$1"
  print_elevations 0 39 "$3" 0 | awk '{
    for (column = 1; column <= NF; ++column) print 499950 + 100 * column, 3300050 - 100 * NR, $column
  }' >>"$1"
}

write_table reference.xyz elevation 1
if [ "$has_trigger" = 1 ]; then write_table terrain.xyz depth -1; else write_table terrain.xyz elevation 1; fi

compare_floods reference.xyz terrain.xyz '^tidemark-flood: [^w].*(column|direction)' \
  "depths were read as elevations"
