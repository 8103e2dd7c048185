#!/bin/bash
# tidemark-flood reads a CSV file with the columns x,y,z,height. The last one refers to another datum,
# and is 2 m above z. In the control its name is "other".
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood

# Arguments: path, and the name of the fourth column.
write_table() {
  echo "x,y,z,$2" >"$1"
  print_elevations 0 39 1 0 | awk '{
    for (column = 1; column <= NF; ++column)
      print 499950 + 100 * column "," 3300050 - 100 * NR "," $column "," $column + 2
  }' >>"$1"
}

write_table reference.csv other
if [ "$has_trigger" = 1 ]; then write_table terrain.csv height; else write_table terrain.csv other; fi

compare_floods reference.csv terrain.csv '^tidemark-flood: [^w].*column' \
  "the column height was read instead of z"
