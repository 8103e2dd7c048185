#!/bin/bash
# A packed netCDF variable whose scale_factor is text is converted to a floating-point GeoTIFF. In the control it is a number.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
scale_factor=0.01
((has_trigger)) && scale_factor='"0.01"'
write_netcdf reference.nc short 4 0 ''
write_netcdf packed.nc short 400 0 "z:scale_factor = $scale_factor;"
gdal_translate -q -ot Float32 packed.nc packed.tif || finish_test 2 "NOT REACHED: gdal_translate failed"
compare_floods reference.nc packed.tif 'scale_factor' "the scale_factor was ignored"
