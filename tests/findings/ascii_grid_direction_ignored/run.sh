#!/bin/bash
# A netCDF file of depths, with a global attribute that says so, is converted to an ASCII grid. The control is a GeoTIFF.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
write_netcdf reference.nc short 4 0 ''
write_netcdf depths.nc short -4 0 ':geospatial_vertical_positive = "down";'
path=depths.tif
((has_trigger)) && path=depths.asc
gdal_translate -q depths.nc "$path" || finish_test 2 "NOT REACHED: gdal_translate failed"
compare_floods reference.nc "$path" 'pass --positive' "depths were read as elevations"
