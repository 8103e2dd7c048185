#!/bin/bash
# The deepest cells of a packed variable are stored as its _FillValue + 1. The control has another _FillValue.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
fill_value=2147483647
((has_trigger)) && fill_value=-2147483647
write_netcdf reference.nc short 4 0 'z:scale_factor = 0.25;'
write_netcdf packed.nc int 536870912 -268435454 \
  "z:scale_factor = 1.862645149230957e-09; z:add_offset = 0.4999999962747097; z:_FillValue = $fill_value;"
compare_floods reference.nc packed.nc '_FillValue' "valid cells were taken for missing ones"
