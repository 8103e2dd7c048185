#!/bin/bash
# tidemark-flood must read an XYZ file whose comment mentions the "North East coast".
# The control's comment mentions the Gulf coast.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood

write_points reference.xyz 'x y z' 1 '%s %s %s'
region=Gulf
[ "$has_trigger" = 1 ] && region='North East'
write_points terrain.xyz "/ $region coast, survey of 2019" 1 '%s %s %s'

compare_floods reference.xyz terrain.xyz '^$' "a valid file was refused or misread"
