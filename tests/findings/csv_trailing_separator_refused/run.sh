#!/bin/bash
# tidemark-flood must read a CSV file with the columns x,y,id,z, whose data lines end in a comma.
# The control's lines do not.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood

write_points reference.xyz 'x y z' 1 '%s %s %s'
suffix=
[ "$has_trigger" = 1 ] && suffix=,
write_points terrain.csv x,y,id,z 1 "%s,%s,7,%s$suffix"

compare_floods reference.xyz terrain.csv '^$' "a valid file was refused or misread"
