#!/bin/bash
# The scale_factor of a packed netCDF variable is text, as `ncatted -a scale_factor,z,c,c,0.01` writes it.
# In the control it is a number.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
scale_factor=0.01
((has_trigger)) && scale_factor='"0.01"'
write_netcdf reference.nc short 4 0 ''
write_netcdf packed.nc short 400 0 "z:scale_factor = $scale_factor;"
compare_floods reference.nc packed.nc 'scale_factor' "the scale_factor was ignored"
