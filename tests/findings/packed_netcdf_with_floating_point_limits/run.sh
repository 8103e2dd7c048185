#!/bin/bash
# A packed netCDF variable has the limits of its stored values as doubles. In the control they are
# shorts.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen

packing='z:scale_factor = 0.01; z:add_offset = -10.;'
if [ "$has_trigger" = 1 ]; then limits='0., 32767.'; else limits='0s, 32767s'; fi
write_netcdf reference.nc short 100 1000 "$packing"
write_netcdf limited.nc short 100 1000 "$packing z:valid_range = $limits;"
compare_floods reference.nc limited.nc '^tidemark-flood: [^w].*valid_' "the sea was discarded as invalid"
