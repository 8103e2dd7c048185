#!/bin/bash
# tidemark-flood reads a CSV file with the columns x,y,cover,z, in which some cells have the cover
# "salt marsh". In the control they have the cover "marsh".
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood

# Arguments: path, and the cover of the land below 2 m.
write_table() {
  echo x,y,cover,z >"$1"
  print_elevations 0 39 1 0 | awk -v cover="$2" '{
    for (column = 1; column <= NF; ++column)
      print 499950 + 100 * column "," 3300050 - 100 * NR "," ($column > 0 && $column < 2 ? cover : "sand") "," $column
  }' >>"$1"
}

write_table reference.csv marsh
if [ "$has_trigger" = 1 ]; then write_table terrain.csv 'salt marsh'; else write_table terrain.csv marsh; fi

compare_floods reference.csv terrain.csv '^tidemark-flood: [^w].*(line|column)' \
  "in lines with a space, another field was read as the elevation"
