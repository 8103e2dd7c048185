#!/bin/bash
# tidemark-flood reads a netCDF grid that is packed into signed bytes.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen

write_netcdf reference.nc short 4 0 'z:scale_factor = 0.25;'
element_type=short
[ "$has_trigger" = 1 ] && element_type=byte
write_netcdf packed.nc "$element_type" 4 8 'z:scale_factor = 0.25; z:add_offset = -2.;'

compare_floods reference.nc packed.nc '^tidemark-flood: [^w].*(signed|byte|8-bit)' \
  "negative bytes were read as unsigned values"
