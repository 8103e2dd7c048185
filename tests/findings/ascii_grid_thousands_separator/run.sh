#!/bin/bash
# An ASCII grid in centimetres has thousands separators and decimal points, as a spreadsheet saves
# formatted cells. The control has no separators.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood

# Usage: write_grid PATH SEPARATOR
write_grid() {
  printf 'ncols 40\nnrows 30\nxllcorner 500000\nyllcorner 3297000\ncellsize 100\n' >"$1"
  print_elevations 0 39 450 0 | sed -E "s/\.?0+ / /g; s/\b([0-9])([0-9]{3})\.5/\1\2/g; s/\b([0-9])([0-9]{3})\b/\1$2\2/g" >>"$1"
  echo '<PAMDataset><PAMRasterBand band="1"><UnitType>cm</UnitType></PAMRasterBand></PAMDataset>' >"$1.aux.xml"
}
if [ "$has_trigger" = 1 ]; then separator=,; else separator=; fi
write_grid reference.asc ""
write_grid grid.asc "$separator"
sed -n '6p; 12p' grid.asc | cut -c 1-60
compare_floods reference.asc grid.asc '^tidemark-flood: [^w].*(comma|separator|not a number)' "1,687 was read as 1.687"
