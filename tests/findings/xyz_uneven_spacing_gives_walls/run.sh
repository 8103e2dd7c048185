#!/bin/bash
# The rows of an XYZ list are twice as far apart at sea as on land. In the control they are evenly spaced.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"

write_points reference.xyz 'x y z' 1 '%s %s %s'
awk -v has_trigger="$has_trigger" '{ row = int((NR - 2) / 40) } !has_trigger || row < 15 || row % 2' reference.xyz >terrain.xyz
compare_floods reference.xyz terrain.xyz 'not evenly spaced' "an uneven grid was read with walls"
