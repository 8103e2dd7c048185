#!/bin/bash
# tidemark-flood reads a gridded CSV file whose missing cells are NA.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood

# Arguments: path, and the text of the missing cells in the north-east.
write_table() {
  echo x,y,z >"$1"
  print_elevations 0 39 1 0 | awk -v missing="$2" '{
    for (column = 1; column <= NF; ++column)
      print 499950 + 100 * column "," 3300050 - 100 * NR "," (NR > 1 && NR <= 10 && column > 20 ? missing : $column)
  }' >>"$1"
}

write_table reference.csv nan
if [ "$has_trigger" = 1 ]; then write_table terrain.csv NA; else write_table terrain.csv nan; fi

compare_floods reference.csv terrain.csv '^tidemark-flood: [^w].*(line|row|value|number)' \
  "cells with the text NA were read as elevations"
