#!/bin/bash
# An XYZ list omits a block of points, and marks its first point with NaN. The control marks none with NaN.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"

write_points complete.xyz 'x y z' 1 '%s %s %s'
awk '!(NR > 200 && NR < 600 && (NR - 2) % 40 > 20 && (NR - 2) % 40 < 30)' complete.xyz >sparse.xyz
# Ground at 60 m is a wall, like a missing cell.
sed '2s/ [^ ]*$/ 60/' sparse.xyz >reference.xyz
if ((has_trigger)); then sed '2s/ [^ ]*$/ NaN/' sparse.xyz; else cat reference.xyz; fi >terrain.xyz
compare_floods reference.xyz terrain.xyz 'omits points' "omitted points were read as 0 m"
