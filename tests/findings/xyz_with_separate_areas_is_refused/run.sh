#!/bin/bash
# An evenly spaced XYZ list covers two areas, with columns without a point between them. In the control they overlap.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
write_points points.xyz 'x y z' 1 '%s %s %s'
awk -v east_column=$((has_trigger ? 33 : 29)) '{ column = (NR - 2) % 40; row = int((NR - 2) / 40) }
  NR > 1 && (column - 8) ^ 2 + (row - 19) ^ 2 > 110 && (column - east_column) ^ 2 + (row - 19) ^ 2 > 110 { $3 = "NaN" }
  NR == 1 || row >= 9' points.xyz >reference.xyz
grep -v NaN reference.xyz >terrain.xyz
compare_floods reference.xyz terrain.xyz 'no refusal is expected' "an evenly spaced list was refused or misread"
