#!/bin/bash
# `gdalwarp -geoloc` resamples an unevenly spaced netCDF grid to a VRT. In the control the grid is evenly spaced.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
latitudes=$(seq 0 29 | awk -v has_trigger="$has_trigger" '{ print 29 + 0.01 * $1 + 0.0003 * $1 * $1 * has_trigger }' | paste -sd,)
ncgen -o source.nc <<EOF || finish_test 2 "NOT REACHED: ncgen failed"
netcdf grid {
dimensions: lat = 30; lon = 40;
variables:
  double lon(lon); lon:units = "degrees_east";
  double lat(lat); lat:units = "degrees_north";
  float z(lat, lon); z:units = "m"; z:coordinates = "lon lat"; z:_FillValue = -9999.f;
data:
  lon = $(seq -s, -90 0.01 -89.61);
  lat = $latitudes;
  z = $(print_elevations 0 39 1 0 | xargs | tr ' ' ,);
}
EOF
gdalwarp -q -geoloc source.nc reference.tif && gdalwarp -q -geoloc -of VRT source.nc warped.vrt ||
  finish_test 2 "NOT REACHED: gdalwarp failed"
compare_floods reference.tif warped.vrt 'no refusal is expected' "a resampled grid was refused or misread"
