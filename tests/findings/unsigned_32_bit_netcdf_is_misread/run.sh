#!/bin/bash
# A packed 32-bit variable has the attribute _Unsigned, and values from 2^31. Those of the control are smaller.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
write_netcdf reference.nc short 4 0 'z:scale_factor = 0.25;'
zero_level=$((has_trigger ? 2 ** 31 : 2 ** 30))
write_netcdf packed.nc int 67108864 "$zero_level" \
  "z:_Unsigned = \"true\"; z:_FillValue = -1; z:scale_factor = 1.4901161193847656e-08; z:add_offset = -$((zero_level / 67108864)).0;"
compare_floods reference.nc packed.nc '_Unsigned' "unsigned values were read as negative ones"
