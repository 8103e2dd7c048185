#!/bin/bash
# A netCDF variable in centimetres is converted to ENVI. The control is a GeoTIFF.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
write_netcdf reference.nc short 4 0 ''
write_netcdf centimetres.nc short 400 0 'z:units = "cm";'
format=GTiff
((has_trigger)) && format=ENVI
gdal_translate -q -of "$format" centimetres.nc converted || finish_test 2 "NOT REACHED: gdal_translate failed"
compare_floods reference.nc converted 'pass --elevation-units' "centimetres were read as metres"
