#!/bin/bash
# A ZIP archive holds a classic netCDF file that lacks its last rows. The control is complete.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
write_netcdf reference.nc float 4 0 ''
cp reference.nc dem.nc
((has_trigger)) && truncate --size=-1000 dem.nc
python3 -m zipfile --create dem.zip dem.nc || exit 2
gdalinfo /vsizip/dem.zip/dem.nc >/dev/null || finish_test 2 "NOT REACHED: GDAL cannot read netCDF from an archive"
compare_floods reference.nc /vsizip/dem.zip/dem.nc 'truncated' "the missing rows were read as 0 m"
