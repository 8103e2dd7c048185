#!/bin/bash
# tidemark-flood reads an XYZ file of depths, whose comments name one column per line.
# The control's file has elevations.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood

write_points reference.xyz 'x y z' 1 '%s %s %s'
name=elevation factor=1
[ "$has_trigger" = 1 ] && name=depth factor=-1
write_points terrain.xyz "/ column 1: x\n/ column 2: y\n/ column 3: $name" "$factor" '%s %s %s'

compare_floods reference.xyz terrain.xyz 'declares no direction; pass' "depths were read as elevations"
