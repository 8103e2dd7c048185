#!/bin/bash
# A VRT has a netCDF source whose coordinates are in feet. In the control they are in metres.
source "$(dirname "$0")/../support/common.sh"
source "$support_directory/terrain.sh"
require_commands tidemark-flood ncgen gdalbuildvrt

write_netcdf tile.nc short 100 0 "z:scale_factor = 0.01;"
if [ "$has_trigger" = 1 ]; then
  sed -E 's/([xy]):units = "m"/\1:units = "ft"/' grid.cdl | ncgen -o tile.nc
fi
gdalbuildvrt -q mosaic.vrt tile.nc
compare_floods tile.nc mosaic.vrt '^tidemark-flood: [^w].*--units' "coordinates in feet were taken as metres"
