#!/bin/bash
# tidemark-flood reads a packed netCDF grid whose valid_min and valid_max are in unpacked metres.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen

write_netcdf reference.nc short 4 0 'z:scale_factor = 0.25;'
limits='z:valid_min = -20000s; z:valid_max = 20000s;'
[ "$has_trigger" = 1 ] && limits='z:valid_min = -200.f; z:valid_max = 200.f;'
write_netcdf packed.nc short 100 0 "z:scale_factor = 0.01; $limits"

compare_floods reference.nc packed.nc '^tidemark-flood: [^w].*valid' \
  "cells within the valid range were treated as missing"
