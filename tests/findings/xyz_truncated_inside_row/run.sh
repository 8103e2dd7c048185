#!/bin/bash
# An XYZ list ends inside a row. In the control it is complete.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"

write_points reference.xyz 'x y z' 1 '%s %s %s'
head -n "-$((has_trigger * 70))" reference.xyz >terrain.xyz
compare_floods reference.xyz terrain.xyz 'truncated' "a truncated list was read"
